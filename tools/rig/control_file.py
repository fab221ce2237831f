"""The JSON file from which faultfs and hddsim read their faults."""

import json
import time
from collections.abc import Mapping
from pathlib import Path

Faults = Mapping[str, object]

RELOAD_DELAY_S = 0.15


def write_faults(path: Path, faults: Faults) -> None:
    temporary_path = path.with_suffix(".tmp")
    temporary_path.write_text(json.dumps(faults))
    temporary_path.replace(path)


def wait_for_reload() -> None:
    time.sleep(RELOAD_DELAY_S)
