"""Starts a 12-node cluster of each system under test."""

import contextlib
import dataclasses
import http.client
import json
import os
import secrets
import shutil
import ssl
import subprocess
from pathlib import Path

from processes import start_process, terminate_process, wait_until
from profiles import DATA_SHARD_COUNT, NODE_COUNT


@dataclasses.dataclass
class Cluster:
    endpoints: list
    pids: list
    access_key: str
    secret_key: str
    ca_certificate: Path | None


def create_minio_certificate(directory):
    """Create a self-signed P-256 certificate in MinIO's `--certs-dir`, and return its path."""
    certificate = directory / "public.crt"
    (directory / "CAs").mkdir(parents=True)
    command = ["openssl", "req", "-x509", "-nodes", "-subj", "/CN=minio", "-newkey", "ec"]
    command += ["-pkeyopt", "ec_paramgen_curve:P-256", "-addext", "subjectAltName=IP:127.0.0.1"]
    command += ["-addext", "basicConstraints=CA:FALSE"]
    command += ["-keyout", directory / "private.key", "-out", certificate]
    subprocess.run(command, check=True, capture_output=True)
    shutil.copy(certificate, directory / "CAs")
    return certificate


def is_minio_ready(endpoint, certificate):
    """Return whether the node at `endpoint` is initialized and has write quorum."""
    connection = http.client.HTTPConnection(endpoint, timeout=5)
    if certificate:
        context = ssl.create_default_context(cafile=certificate)
        connection = http.client.HTTPSConnection(endpoint, timeout=5, context=context)
    try:
        connection.request("GET", "/minio/health/cluster")
        return connection.getresponse().status == 200
    except (OSError, http.client.HTTPException):
        return False
    finally:
        connection.close()


def start_minio(stack, options, variant, directory, permits, log_file):
    endpoints = [f"127.0.0.1:{options.base_port + index}" for index in range(NODE_COUNT)]
    certificate = create_minio_certificate(directory / "certs") if variant.uses_tls else None
    scheme = "https" if certificate else "http"
    drives = [
        f"{scheme}://{endpoint}{directory}/node{index}/disk0"
        for index, endpoint in enumerate(endpoints)
    ]
    access_key, secret_key = "benchmark", secrets.token_hex(16)
    environment = os.environ | {
        "MINIO_ROOT_USER": access_key,
        "MINIO_ROOT_PASSWORD": secret_key,
        "MINIO_CI_CD": "1",
        "MINIO_UPDATE": "off",
        "MINIO_BROWSER": "off",
        "MINIO_CALLHOME_ENABLE": "off",
        "MINIO_STORAGE_CLASS_STANDARD": f"EC:{NODE_COUNT - DATA_SHARD_COUNT}",
    }
    if permits:
        # MinIO divides this value by the number of distinct host names, which is 1 here.
        environment["MINIO_API_REQUESTS_MAX"] = str(permits)
    popen_options = {"env": environment, "stdout": log_file, "stderr": log_file}
    processes = []
    for endpoint in endpoints:
        # In a container, MinIO does not infer which loopback endpoint is its own.
        environment["_MINIO_SERVER_LOCAL"] = endpoint
        command = [options.server_binary, "server", "--address", endpoint]
        command += ["--certs-dir", directory / "certs", *drives]
        processes.append(start_process(stack, options.server_cpus, command, **popen_options))
    wait_until(
        lambda: all(is_minio_ready(endpoint, certificate) for endpoint in endpoints),
        "MinIO readiness",
        processes,
    )
    pids = [process.pid for process in processes]
    return Cluster(endpoints, pids, access_key, secret_key, certificate)


def start_barrow(stack, options, variant, directory, permits, log_file):
    command = [options.server_binary, "cluster", "up", "--dir", directory, "--nodes", NODE_COUNT]
    command += ["--disks-per-node", 1, "--base-port", options.base_port]
    if permits:
        command += ["--set", f"admission.permits={permits}"]
    command += [f"--set={setting}" for setting in variant.settings]
    if variant.uses_tls:
        command += ["--tls"]
    if options.maintenance:
        command += ["--set", "storage.require_mount_point=true"]
    (directory / "cluster.json").unlink(missing_ok=True)
    process = start_process(stack, options.server_cpus, command, stdout=log_file, stderr=log_file)
    stack.callback(terminate_process, process)
    manifest = {}

    def load_manifest():
        with contextlib.suppress(FileNotFoundError, json.JSONDecodeError):
            manifest.update(json.loads((directory / "cluster.json").read_text()))
        return manifest

    wait_until(load_manifest, "cluster.json", [process])
    endpoints = [node["endpoint"] for node in manifest["nodes"]]
    pids = [node["pid"] for node in manifest["nodes"]]
    certificate = directory / "tls" / "ca.crt" if variant.uses_tls else None
    return Cluster(endpoints, pids, manifest["access_key"], manifest["secret_key"], certificate)


SYSTEMS = {"minio": start_minio, "barrow": start_barrow}
