"""An S3 client with selectable credentials, and readers of a cluster's logs. Standard library only."""

import contextlib
import hashlib
import hmac
import http.client
import json
import signal
import time
from collections import namedtuple
from urllib.parse import quote

from harness import Reply, find_xml_text, wait_until

Credentials = namedtuple("Credentials", "key_id secret")
VERSIONING_DOCUMENT = b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"


def get_admin_credentials(cluster):
    return Credentials(cluster.access_key, cluster.secret_key)


def create_key(cluster, key_id, *grants, expires=None):
    options = [f"--allow={grant}" for grant in grants] + [f"--expires={expires}"] * bool(expires)
    result = cluster.run_command("admin", "create-key", key_id, *options, "--json")
    if result.returncode:
        raise RuntimeError(f"create-key {key_id} exited with {result.returncode}: {result.stderr}")
    return Credentials(key_id, json.loads(result.stdout)["secret"])


def format_query(query):
    return "&".join(
        f"{quote(name, safe='')}={quote(str(value), safe='')}"
        for name, value in sorted(query.items())
    )


def compute_signature(credentials, timestamp, canonical_request):
    scope = f"{timestamp[:8]}/us-east-1/s3/aws4_request"
    signature = ("AWS4" + credentials.secret).encode()
    for message in scope.split("/") + [
        f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{hashlib.sha256(canonical_request.encode()).hexdigest()}"
    ]:
        signature = hmac.digest(signature, message.encode(), "sha256")
    return signature.hex()


def sign_request(credentials, port, method, path, query=None, headers=None):
    """Returns the request target and the headers of a request with an Authorization header."""
    if headers is None:
        headers = {}
    if query is None:
        query = {}
    timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    defaults = {
        "host": f"127.0.0.1:{port}",
        "x-amz-content-sha256": "UNSIGNED-PAYLOAD",
        "x-amz-date": timestamp,
    }
    signed = dict(
        sorted((defaults | {name: str(value) for name, value in headers.items()}).items())
    )
    names, query_string = ";".join(signed), format_query(query)
    canonical = "\n".join(
        [
            method,
            quote(path),
            query_string,
            *(f"{n}:{v}" for n, v in signed.items()),
            "",
            names,
            "UNSIGNED-PAYLOAD",
        ]
    )
    signed["authorization"] = (
        f"AWS4-HMAC-SHA256 Credential={credentials.key_id}/{timestamp[:8]}/us-east-1/s3/aws4_request, "
        f"SignedHeaders={names}, Signature={compute_signature(credentials, timestamp, canonical)}"
    )
    return quote(path) + ("?" + query_string if query else ""), signed


def presign_request(credentials, port, method, path, query=None, lifetime_seconds=3600):
    """Returns the request target of a presigned URL that signs only the header Host."""
    if query is None:
        query = {}
    timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    query_string = format_query(
        query
        | {
            "X-Amz-Algorithm": "AWS4-HMAC-SHA256",
            "X-Amz-Date": timestamp,
            "X-Amz-Expires": lifetime_seconds,
            "X-Amz-SignedHeaders": "host",
            "X-Amz-Credential": f"{credentials.key_id}/{timestamp[:8]}/us-east-1/s3/aws4_request",
        }
    )
    canonical = "\n".join(
        [
            method,
            quote(path),
            query_string,
            f"host:127.0.0.1:{port}",
            "",
            "host",
            "UNSIGNED-PAYLOAD",
        ]
    )
    return f"{quote(path)}?{query_string}&X-Amz-Signature={compute_signature(credentials, timestamp, canonical)}"


def send_raw_request(cluster, node, method, target, body=b"", headers=None, timeout=60):
    """Makes one attempt. Status 0 means no complete response."""
    if headers is None:
        headers = {}
    port = cluster.base_port + node
    connection = (
        http.client.HTTPSConnection("127.0.0.1", port, timeout=timeout, context=cluster.tls_context)
        if cluster.tls_context
        else http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    )
    with contextlib.closing(connection):
        try:
            with contextlib.suppress(BrokenPipeError, ConnectionResetError):
                connection.request(
                    method, target, body if body or method in ("PUT", "POST") else None, headers
                )
            response = connection.getresponse()
            content = response.read()
        except (OSError, http.client.HTTPException) as error:
            return Reply(0, type(error).__name__, {}, b"")
    code = find_xml_text(content, "Code") if response.status >= 300 else None
    return Reply(
        response.status,
        code,
        {name.lower(): value for name, value in response.getheaders()},
        content,
    )


def send_request(
    cluster, node, credentials, method, path, query=None, body=b"", headers=None, timeout=60
):
    if headers is None:
        headers = {}
    if query is None:
        query = {}
    target, signed = sign_request(
        credentials, cluster.base_port + node, method, path, query, headers
    )
    return send_raw_request(cluster, node, method, target, body, signed, timeout)


def require_success(reply):
    if not 200 <= reply.status < 300:
        raise RuntimeError(f"a set-up request got status {reply.status}: {reply.body[:400]}")
    return reply


def parse_audit_lines(text):
    """Selects the lines that `jq -cR 'fromjson? | select(.target == "audit")'` of docs/audit.md prints."""
    records = []
    for line in text.split("\n"):
        with contextlib.suppress(ValueError):
            record = json.loads(line)
            if isinstance(record, dict) and record.get("target") == "audit":
                records.append(record)
    return records


def read_audit_lines(cluster, *nodes):
    paths = [cluster.root / f"node{index}.log" for index in nodes or range(cluster.node_count)]
    return [
        record for path in paths for record in parse_audit_lines(path.read_text(errors="replace"))
    ]


def append_configuration(cluster, text):
    """Appends `text` to every configuration file of `cluster`, and reloads its running nodes."""
    for name in ["cluster.toml", *(f"node{index}.toml" for index in range(cluster.node_count))]:
        with open(cluster.root / name, "a") as file:
            file.write(text)
    count_reloads = lambda index: (
        (cluster.root / f"node{index}.log")
        .read_text(errors="replace")
        .count("reloaded the credentials")
    )
    previous_counts = {index: count_reloads(index) for index in cluster.processes}
    for process in cluster.processes.values():
        process.send_signal(signal.SIGHUP)
    wait_until(
        lambda: all(count_reloads(index) > count for index, count in previous_counts.items()),
        30,
        "the reloads",
    )


def set_up_replication(source, remote, bucket, copies_markers=False):
    """Creates `bucket` with object lock at both sites and replicates it, as docs/replication.md describes."""
    for cluster in (source, remote):
        require_success(
            send_request(
                cluster,
                0,
                get_admin_credentials(cluster),
                "PUT",
                f"/{bucket}",
                headers={"x-amz-bucket-object-lock-enabled": "true"},
            )
        )
    key = create_key(remote, "first-site", f"{bucket}=read,list,write,overwrite,delete,lock")
    (source.root / "secrets" / "dr.key").write_text(key.secret)
    append_configuration(
        source,
        f'\n[remotes.dr]\nendpoint = "http://127.0.0.1:{remote.base_port}"\naccess_key = "{key.key_id}"\n'
        f'secret = {{ file = "secrets/dr.key" }}\nbuckets = {{ {bucket} = "{bucket}" }}\n',
    )
    markers = (
        "<DeleteMarkerReplication><Status>Enabled</Status></DeleteMarkerReplication>"
        * copies_markers
    )
    document = (
        f"<ReplicationConfiguration><Role></Role><Rule><Status>Enabled</Status><Filter></Filter>{markers}<Destination>"
        f"<Bucket>arn:barrow:replication::dr:{bucket}</Bucket></Destination></Rule></ReplicationConfiguration>"
    )
    require_success(
        send_request(
            source,
            1,
            get_admin_credentials(source),
            "PUT",
            f"/{bucket}",
            {"replication": ""},
            document.encode(),
        )
    )
