#!/usr/bin/env python3
"""Write the files of a site with TLS, fault injection and an upload-only key."""

import argparse
import secrets
import subprocess
from pathlib import Path

from experiments import BUCKET, EXPERIMENTS, FULL_PART_SIZE, UPLOAD_KEY

SETTINGS = ["faults.enabled=true", "storage.require_mount_point=false", "s3.min_part_size=64KiB"]
# The byte settings of a node at full size, which shrink with the parts.
SCALED_SETTINGS = {"write.straggler_budget": 4 << 30, "s3.min_body_rate": 128 << 10}
KEY_ENTRY = f"""
[[access_keys]]
id = "{UPLOAD_KEY}"
secret = {{ file = "secrets/{UPLOAD_KEY}.key" }}
buckets = {{ {BUCKET} = ["write"] }}
"""


def main() -> None:
    epilog = "Other options go to `barrow cluster init`."
    parser = argparse.ArgumentParser(description=__doc__, epilog=epilog, allow_abbrev=False)
    parser.add_argument("experiment", choices=EXPERIMENTS)
    parser.add_argument("--dir", type=Path, required=True)
    parser.add_argument("--binary", default="barrow", help="the build that the nodes will run")
    options, init_options = parser.parse_known_args()
    command = [options.binary, "cluster", "init", f"--dir={options.dir}"]
    command += [] if "--no-tls" in init_options else ["--tls-names=localhost"]
    divisor = FULL_PART_SIZE // EXPERIMENTS[options.experiment].part_size
    settings = SETTINGS + [f"{name}={size // divisor}B" for name, size in SCALED_SETTINGS.items()]
    subprocess.run([*command, *(f"--set={it}" for it in settings), *init_options], check=True)
    secret_path = options.dir / f"secrets/{UPLOAD_KEY}.key"
    secret_path.touch(mode=0o600)
    secret_path.write_text(secrets.token_hex(20))
    with (options.dir / "cluster.toml").open("a") as file:
        file.write(KEY_ENTRY)


if __name__ == "__main__":
    main()
