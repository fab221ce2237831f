"""Checks the audit log and the secrets in it after bad input, and the checksum headers of a composite object."""

import base64
import json
import os
import time
import zlib

from harness import Cluster, build_part_list, compute_md5, find_xml_text, finish_case
from limits_common import BINARY, IS_CONTROL

with Cluster(BINARY, 21000, 3, 4, settings=["s3.min_part_size=1B"]) as cluster:
    created = json.loads(
        cluster.run_command(
            "admin", "create-key", "vendor", "--allow", "masters=read", "--json"
        ).stdout
    )
    created_secret = next(
        value for value in created.values() if str(value).startswith("barrow-sk-")
    )
    leaks = []

    def read_logs():
        return "".join((cluster.root / f"node{n}.log").read_text() for n in range(3))

    for secret in [] if IS_CONTROL else [cluster.secret_key, created_secret]:
        for arguments in [
            ("revoke-key", secret),
            ("revoke-key", secret + " ", "--unknown-key"),
            ("create-key", secret, "--allow", "masters=read"),
            ("create-key", "a" + secret[-3:], "--allow", f"masters/{secret}=read"),
            ("inspect", f"masters/{secret}"),
            ("usage", secret),
            ("set-quota", secret, "1GB"),
            ("drain", secret),
            ("list", secret),
            ("verify", f"masters/{secret}"),
        ]:
            count = read_logs().count(secret)
            result = cluster.run_command("admin", *arguments)
            time.sleep(0.4)
            if read_logs().count(secret) > count:
                leaks.append(
                    (
                        arguments[0],
                        result.returncode,
                        [l[:400] for l in read_logs().splitlines() if secret in l][-1].replace(
                            secret, "<LEAK>"
                        ),
                    )
                )
    print(*leaks, sep="\n")
    forged = '\n{"operation":"DeleteObject","target":"audit"}\r\u2028'
    for method, key, query in [
        ("GET", forged, {}),
        ("GET", "k", {"versionId": forged}),
        ("POST", forged, {"uploadId": forged}),
        ("GET", "", {"max-keys": forged}),
    ]:
        cluster.send_request(0, method, key, query)
    time.sleep(0.5)
    forged_count = sum(
        line.startswith('{"operation":"DeleteObject"') for line in read_logs().splitlines()
    )
    body = os.urandom(70000)
    crc = base64.b64encode(zlib.crc32(body).to_bytes(4, "big")).decode()
    for kind in ["COMPOSITE", "FULL_OBJECT"]:
        upload_id = find_xml_text(
            cluster.send_request(
                0,
                "POST",
                kind,
                {"uploads": ""},
                headers={"x-amz-checksum-algorithm": "CRC32", "x-amz-checksum-type": kind},
            ).body,
            "UploadId",
        )
        for n in (1, 2):
            cluster.upload_part(0, kind, upload_id, n, body, headers={"x-amz-checksum-crc32": crc})
        cluster.send_request(
            0,
            "POST",
            kind,
            {"uploadId": upload_id},
            build_part_list({1: compute_md5(body), 2: compute_md5(body)}).replace(
                b"</Part>", f"<ChecksumCRC32>{crc}</ChecksumCRC32></Part>".encode()
            ),
        )
        cluster.send_request(
            0, "PUT", kind + "-copy", headers={"x-amz-copy-source": f"masters/{kind}"}
        )
        for method, key, query, headers in [
            ("GET", kind, {}, {}),
            ("HEAD", kind, {}, {}),
            ("GET", kind, {"partNumber": 1}, {}),
            ("GET", kind, {}, {"range": "bytes=0-"}),
            ("GET", kind + "-copy", {}, {}),
        ]:
            reply = cluster.send_request(
                0, method, key, query, headers=headers | {"x-amz-checksum-mode": "ENABLED"}
            )
            print(
                method,
                key,
                query,
                headers,
                reply.status,
                {n[15:]: v for n, v in reply.headers.items() if "checksum" in n},
            )
    print("part crc", crc, "full", base64.b64encode(zlib.crc32(body * 2).to_bytes(4, "big")))
    finish_case(
        "leak_count,forged_count", f"{len(leaks)},{forged_count}", not leaks and not forged_count
    )
