"""The Debian package, built from the program under test."""

import os
import re
import subprocess
from pathlib import Path

import pytest
from cluster import DEFAULT_BINARY
from programs import REPOSITORY

DOCUMENTATION_PATH = "usr/share/doc/barrow"


@pytest.fixture(scope="module")
def package_root(tmp_path_factory):
    """The files of the package, with its control files in DEBIAN."""
    directory = tmp_path_factory.mktemp("package")
    program = os.environ.get("BARROW_BIN", DEFAULT_BINARY)
    command = [REPOSITORY / "scripts/build-deb", program, directory]
    package_path = subprocess.check_output(command, text=True).strip()
    subprocess.check_call(["dpkg-deb", "--raw-extract", package_path, directory / "root"])
    return directory / "root"


def is_valid_link(directory: Path, page: Path, link: str) -> bool:
    path, _, anchor = link.partition("#")
    target = directory / path if path else page
    if not (anchor and target.is_file()):
        return target.exists()
    headings = re.findall(r"^#+ (.*)", target.read_text(), re.MULTILINE)
    return anchor in [re.sub(r"[^\w -]", "", it.lower()).replace(" ", "-") for it in headings]


def test_documentation_and_alerts_have_no_broken_link(package_root):
    root = package_root / DOCUMENTATION_PATH
    links = [
        (page.parent, page, link)
        for page in root.rglob("*.md")
        for link in re.findall(r"\]\((?!\w+:)([^)\s]+)\)", page.read_text())
    ]
    rules = root / "deploy/prometheus/alerts.yml"
    links += [(root, rules, link) for link in re.findall(r"runbook: (\S+)", rules.read_text())]
    unit = package_root / "lib/systemd/system/barrow.service"
    links += [(package_root, unit, link) for link in re.findall(r"file:///(\S+)", unit.read_text())]
    assert len(links) > 100
    broken = [(page, link) for base, page, link in links if not is_valid_link(base, page, link)]
    assert [f"{page.relative_to(package_root)}: {link}" for page, link in broken] == []


@pytest.mark.parametrize(("unit", "expected"), [("barrow.service", "0"), ("cron.service", "")])
def test_needrestart_skips_only_barrow(package_root, unit, expected):
    path = "/etc/needrestart/conf.d/barrow.conf"
    assert path in (package_root / "DEBIAN/conffiles").read_text().split()
    script = (package_root / path[1:]).read_text()
    script += "print $nrconf{override_rc}{$_} for grep { $ARGV[0] =~ $_ } "
    script += "keys %{$nrconf{override_rc}};"
    assert subprocess.check_output(["perl", "-e", script, unit], text=True) == expected


def test_package_raises_the_limits_on_socket_buffers(package_root):
    text = (package_root / "usr/lib/sysctl.d/30-barrow.conf").read_text()
    limits = dict(re.findall(r"^net\.core\.(\w+) = (\d+)$", text, re.MULTILINE))
    assert min(int(limits["rmem_max"]), int(limits["wmem_max"])) >= 1 << 20
