"""Runs the shell blocks of the documentation on a site of directories and loopback processes.

A block is changed only by `Site.localize_text`, and by the replacements of its placeholders.
"""

import os
import random
import re
import select
import shlex
import signal
import subprocess
import tomllib
from collections.abc import Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory
from threading import Event
from typing import Any

import boto3
from botocore.config import Config
from cluster import DEFAULT_BINARY, REGION, TIMEOUT_SECONDS, Cluster, find_base_port, wait_until
from programs import REPOSITORY

NODE_NUMBERS = [1, 2, 3, 7]
ADDED_NODE_NUMBERS = [49, 50, 51, 52]
# Keeps 4 racks, with one node in each.
SMALLER_COUNTS = {
    "store{1..48}": "store{1..3},store7",
    "store{49..60}": "store{49..52}",
    "--hosts-per-rack 12": "--hosts-per-rack 1",
    "--hosts-per-rack 3": "--hosts-per-rack 1",
    "{1..400}": "{1..2}",
}
# A stock client's 3 attempts. Like s5cmd, it leaves the timeout to HAProxy.
CLIENT_CONFIG = Config(retries={"mode": "standard"}, connect_timeout=600, read_timeout=600)


def read_sections(page: str, language: str = "sh") -> dict[str, list[str]]:
    """Returns the code blocks of `page` by link, such as `runbook.md#replace-a-disk`."""
    sections: dict[str, list[str]] = {}
    pattern = r"^#+ ([^\n]+)|^ *```(\w*)\n(.*?)^ *```"
    text = (REPOSITORY / "docs" / page).read_text()
    for heading, block_language, block in re.findall(pattern, text, re.MULTILINE | re.DOTALL):
        if heading:
            anchor = re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-")
        elif block_language == language:
            sections.setdefault(f"{page}#{anchor}", []).append(block)
    return sections


def read_blocks(link: str, language: str = "sh") -> list[str]:
    return read_sections(link.partition("#")[0], language)[link]


def split_commands(text: str) -> Iterator[str]:
    """`set -e` would miss the failure of `first` in `first && second`."""
    command = ""
    for line in filter(str.strip, text.splitlines(keepends=True)):
        command += line
        syntax_check = subprocess.run(["bash", "-nc", command], capture_output=True, check=False)
        if syntax_check.returncode == 0 and not line.endswith("\\\n"):
            yield command
            command = ""
    assert not command, f"incomplete command: {command}"


class Site:
    """The operator's shell on the workstation, and the machines that it reaches."""

    def __init__(self, directory: Path, disk_count: int) -> None:
        self.workstation, self.machines = directory, directory / "machines"
        self.disk_numbers = range(2, 2 + disk_count)
        self.network = f"127.{random.randrange(1, 255)}.{random.randrange(256)}."
        program = Path(os.environ.get("BARROW_BIN", DEFAULT_BINARY)).absolute()
        (directory / "bin").mkdir()
        (directory / "bin/barrow").symlink_to(program)
        environment = {
            "PATH": f"{directory}/bin:{os.environ['PATH']}",
            "HOME": str(directory),
            "MACHINES": str(self.machines),
            "BASH_ENV": str(Path(__file__).with_name("stand_ins.sh")),
            "AWS_EC2_METADATA_DISABLED": "true",
        }
        self.shell = subprocess.Popen(
            ["bash"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            bufsize=0,
            cwd=directory,
            env=environment,
            start_new_session=True,
        )

    def localize_text(self, text: str) -> str:
        """Reduces the counts, and turns hosts into loopback addresses and paths into relative ones."""
        for printed, smaller in SMALLER_COUNTS.items():
            text = text.replace(printed, smaller)
        text = text.replace("disk{1..12}", f"disk{{2..{self.disk_numbers[-1]}}}")
        text = re.sub(r"\bstore(?=[\d{])", self.network, text)
        return re.sub(r"(?<=[ ':=])/(?=(dev|etc|mnt|tmp|var)\b)", "", text)

    def try_command(self, command: str) -> tuple[int, str]:
        """Returns the exit status, and standard output followed by standard error on a failure."""
        assert self.shell.stdin and self.shell.stdout
        line = f"eval {shlex.quote(command)} < /dev/null > ~/stdout 2> ~/stderr; echo $?\n"
        self.shell.stdin.write(line.encode())
        is_finished = select.select([self.shell.stdout], [], [], TIMEOUT_SECONDS)[0]
        output, errors = ((self.workstation / name).read_text() for name in ["stdout", "stderr"])
        assert is_finished, f"timed out: {command}\n{output}{errors}"
        status = int(self.shell.stdout.readline())
        return status, output + errors if status else output

    def run_commands(
        self, text: str, replacements: Mapping[str, str] = {}, host: str | None = None
    ) -> str:
        """Runs each command of `text` on the workstation or on `host`. All must succeed."""
        for placeholder, value in replacements.items():
            assert placeholder in text
            text = text.replace(placeholder, value)
        outputs = []
        for command in split_commands(self.localize_text(text)):
            if host:
                command = f"ssh {self.localize_text(host)} {shlex.quote(command)}"
            status, output = self.try_command(command)
            assert status == 0, f"exit status {status}: {command}\n{output}"
            outputs.append(output)
        return "".join(outputs)

    def run_section(
        self, link: str, replacements: Mapping[str, str] = {}, host: str | None = None
    ) -> str:
        return self.run_commands("".join(read_blocks(link)), replacements, host)

    def get_machine(self, host: str) -> Path:
        return self.machines / self.localize_text(host)

    def read_config(self) -> str:
        return (self.workstation / "site/cluster.toml").read_text()

    def prepare_edit(self, config: str) -> None:
        """Makes `$EDITOR FILE` write `config`."""
        (self.workstation / "edited.toml").write_text(config)
        self.run_commands("EDITOR='cp edited.toml'")

    def prepare_nodes(self, numbers: list[int]) -> None:
        for host in (f"store{number}" for number in numbers):
            machine = self.get_machine(host)
            for name in ["dev", "etc/barrow", "mnt", "tmp"]:
                (machine / name).mkdir(parents=True)
            (machine / "etc/hostname").write_text(machine.name)
            # A relative path in cluster.toml starts at its directory.
            (machine / "etc/barrow/mnt").symlink_to("../../mnt")
            self.run_section("deployment.md#1-install-the-package", host=host)
            for number in self.disk_numbers:
                replacements = {"disk1": f"disk{number}", "sdb": f"sdb{number}"}
                self.run_section("deployment.md#2-mount-the-disks", replacements, host)

    def deploy_cluster(self, settings: str) -> None:
        self.prepare_nodes(NODE_NUMBERS)
        self.run_section("deployment.md#3-write-the-configuration")
        config = f"storage.require_mount_point = false\n{settings}\n{self.read_config()}"
        (self.workstation / "site/cluster.toml").write_text(config)
        self.run_section("deployment.md#4-start-the-nodes")
        self.run_section("deployment.md#5-format")
        base_port = find_base_port(2)
        for index, host in enumerate(["render1", "render2"]):
            for name in ["etc/haproxy", "tmp"]:
                (self.get_machine(host) / name).mkdir(parents=True)
            (self.get_machine(host) / "port").write_text(str(base_port + index))
            self.run_commands("systemctl enable --now haproxy", host=host)
        self.run_section("deployment.md#6-balance-the-clients")

        self.endpoint = f"https://localhost:{base_port}"
        self.admin_key = (tomllib.loads(config)["access_keys"][0]["id"], self.read_secret("admin"))
        (self.workstation / "aws.conf").write_text("[default]\nca_bundle = site/tls/ca.crt\n")
        self.run_commands(
            f"export AWS_ENDPOINT_URL={self.endpoint} AWS_DEFAULT_REGION={REGION} "
            f"AWS_ACCESS_KEY_ID={self.admin_key[0]} AWS_SECRET_ACCESS_KEY={self.admin_key[1]} "
            "AWS_CONFIG_FILE=aws.conf RCLONE_CA_CERT=site/tls/ca.crt"
        )
        self.run_section("deployment.md#7-create-the-buckets")

    def add_rclone_remote(self, name: str, endpoint: str, key: tuple[str, str]) -> None:
        self.run_commands(
            f"rclone config create {name} s3 provider=Other list_url_encode=true endpoint={endpoint} "
            f"access_key_id={key[0]} secret_access_key={key[1]}"
        )

    def connect_other_store(self, store: Cluster) -> None:
        """Prepares the shell for backup.md, with `store` as both the backup and the old store."""
        self.add_rclone_remote("barrow", self.endpoint, self.admin_key)
        for name in ["old", "backup"]:
            self.add_rclone_remote(name, store.endpoint, (store.access_key, store.secret_key))
        with (self.workstation / "aws.conf").open("a") as file:
            file.write(
                f"[profile old]\naws_access_key_id = {store.access_key}\n"
                f"aws_secret_access_key = {store.secret_key}\n"
            )
        self.run_commands(f"OLD_ENDPOINT_URL={store.endpoint}")
        self.run_section("backup.md#keys-that-rclone-cannot-copy")

    def read_secret(self, name: str) -> str:
        return (self.workstation / f"site/secrets/{name}.key").read_text().strip()

    def create_client(self, key: tuple[str, str] | None = None, session: Any = None) -> Any:
        """Returns a client on the first render machine."""
        key_id, secret = key or self.admin_key
        return (session or boto3.Session()).client(
            "s3",
            REGION,
            endpoint_url=self.endpoint,
            verify=str(self.get_machine("render1") / "etc/haproxy/barrow-ca.crt"),
            aws_access_key_id=key_id,
            aws_secret_access_key=secret,
            config=CLIENT_CONFIG,
        )

    def wait_until_healthy(self) -> None:
        wait_until(lambda: self.try_command("barrow admin status")[0] == 0)

    @contextmanager
    def run_client(self) -> Iterator[None]:
        """Uploads and reads from before the block until the cluster is healthy after it."""
        is_finished, session = Event(), boto3.Session()
        contents: dict[str, bytes] = {}

        def upload_masters() -> None:
            while not is_finished.wait(0.1):
                key, content = f"master{len(contents)}", random.randbytes(100_000)
                with closing(self.create_client(session=session)) as s3:
                    upload_master(s3, "renders", key, content)
                    assert read_object(s3, "renders", key) == content
                contents[key] = content

        self.create_client(session=session).create_bucket(Bucket="renders")
        executor = ThreadPoolExecutor()
        uploads = executor.submit(upload_masters)
        try:
            wait_until(lambda: bool(contents) or uploads.done())
            yield
            self.wait_until_healthy()
        finally:
            is_finished.set()
            executor.shutdown(wait=False)
        uploads.result(TIMEOUT_SECONDS)
        s3 = self.create_client(session=session)
        assert all(read_object(s3, "renders", key) == contents[key] for key in contents)


def upload_master(s3: Any, bucket: str, key: str, content: bytes) -> None:
    upload = {"Bucket": bucket, "Key": key}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    etag = s3.upload_part(**upload, PartNumber=1, Body=content)["ETag"]
    parts = [{"PartNumber": 1, "ETag": etag}]
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})


def list_keys(s3: Any, bucket: str) -> list[str]:
    return [entry["Key"] for entry in s3.list_objects_v2(Bucket=bucket)["Contents"]]


def read_object(s3: Any, bucket: str, key: str) -> bytes:
    return s3.get_object(Bucket=bucket, Key=key)["Body"].read()


@contextmanager
def deploy_site(settings: str = "", disk_count: int = 3) -> Iterator[Site]:
    """Follows deployment.md. `settings` are lines of TOML with dotted keys."""
    with TemporaryDirectory(prefix="barrow-site-") as directory:
        site = Site(Path(directory), disk_count)
        with site.shell:
            try:
                site.deploy_cluster(settings)
                yield site
            finally:
                os.killpg(site.shell.pid, signal.SIGKILL)
                for log in site.machines.glob("*/*.log"):
                    # The lock is free once the process has exited. pytest shows this on a failure.
                    subprocess.run(["flock", log, "tail", "--verbose", log], check=True)
