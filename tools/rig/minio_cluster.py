"""A MinIO cluster of 12 nodes."""

import http.client
import os
import secrets
import shutil
import ssl
import subprocess
from pathlib import Path

from processes import wait_until
from profiles import DATA_SHARD_COUNT, NODE_COUNT
from server_cluster import Cluster, Launcher


def create_minio_certificate(directory: Path) -> Path:
    """Create a self-signed P-256 certificate in MinIO's `--certs-dir`, and return its path."""
    certificate = directory / "public.crt"
    (directory / "CAs").mkdir(parents=True)
    command = ["openssl", "req", "-x509", "-nodes", "-subj", "/CN=minio", "-newkey", "ec"]
    command += ["-pkeyopt", "ec_paramgen_curve:P-256", "-addext", "subjectAltName=IP:127.0.0.1"]
    command += ["-addext", "basicConstraints=CA:FALSE"]
    command += ["-keyout", str(directory / "private.key"), "-out", str(certificate)]
    subprocess.run(command, check=True, capture_output=True)
    shutil.copy(certificate, directory / "CAs")
    return certificate


def is_minio_ready(endpoint: str, certificate: Path | None) -> bool:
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


def start_minio(launcher: Launcher) -> Cluster:
    options, disk_set = launcher.options, launcher.disk_set
    directory, variant = disk_set.cluster_directory, disk_set.variant
    endpoints = [f"127.0.0.1:{options.base_port + index}" for index in range(NODE_COUNT)]
    certificate = create_minio_certificate(directory / "certs") if variant.uses_tls else None
    scheme = "https" if certificate else "http"
    drives = [
        f"{scheme}://{endpoint}{mount_point}"
        for endpoint, mount_point in zip(endpoints, disk_set.mount_points)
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
    if launcher.permits:
        # MinIO divides this value by the number of distinct host names, which is 1 here.
        environment["MINIO_API_REQUESTS_MAX"] = str(launcher.permits)
    processes = []
    for endpoint in endpoints:
        # In a container, MinIO does not infer which loopback endpoint is its own.
        environment["_MINIO_SERVER_LOCAL"] = endpoint
        command = [options.server_binary, "server", "--address", endpoint]
        command += ["--certs-dir", directory / "certs", *drives]
        processes.append(launcher.start_server(command, environment))
    wait_until(
        lambda: all(is_minio_ready(endpoint, certificate) for endpoint in endpoints),
        "MinIO readiness",
        processes,
    )
    pids = [process.pid for process in processes]
    return Cluster(endpoints, pids, access_key, secret_key, certificate)
