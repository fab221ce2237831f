"""Runs programs on the AWS SDKs for Java and Ruby. BARROW_SDK_DIRECTORY has what install_sdks.sh unpacks."""

import glob
import os
import subprocess
from pathlib import Path

SDK_DIRECTORY = Path(os.environ.get("BARROW_SDK_DIRECTORY", "target/sdks"))


def create_sdk_environment(cluster, port=None):
    root = SDK_DIRECTORY / "ruby"
    scheme = "https" if cluster.tls_context else "http"
    libraries = [
        f"{root}/usr/lib/ruby/vendor_ruby",
        f"{root}/usr/lib/ruby/3.1.0",
        f"{root}/usr/lib/x86_64-linux-gnu/ruby/3.1.0",
    ]
    gem_paths = [
        f"{root}/usr/share/rubygems-integration/all",
        f"{root}/usr/share/rubygems-integration/3.1.0",
        f"{root}/usr/lib/ruby/gems/3.1.0",
        f"{root}/usr/lib/x86_64-linux-gnu/rubygems-integration/3.1.0",
    ]
    return {
        "PATH": f"{root}/usr/bin:" + os.environ["PATH"],
        "HOME": str(cluster.directory),
        "TMPDIR": str(cluster.directory),
        "LANG": "C.UTF-8",
        "LD_LIBRARY_PATH": f"{root}/usr/lib/x86_64-linux-gnu",
        "RUBYLIB": ":".join(libraries),
        "GEM_PATH": ":".join(gem_paths),
        "AWS_EC2_METADATA_DISABLED": "true",
        "AWS_REGION": "us-east-1",
        "AWS_ACCESS_KEY_ID": cluster.access_key,
        "AWS_SECRET_ACCESS_KEY": cluster.secret_key,
        "AWS_ENDPOINT_URL": f"{scheme}://127.0.0.1:{port or cluster.base_port}",
    }


def build_java_command(cluster, version, source, *arguments):
    """`version` is that of the SDK, 1 or 2. `source` is the path of a Java source file."""
    options = [
        "-Xmx700m",
        "-XX:+UseSerialGC",
        "-XX:TieredStopAtLevel=1",
        f"-Djava.io.tmpdir={cluster.directory}",
    ]
    if cluster.tls_context:
        store = cluster.directory / "trust.p12"
        if not store.exists():
            subprocess.run(
                [
                    "keytool",
                    "-importcert",
                    "-noprompt",
                    "-file",
                    find_authority(cluster),
                    "-keystore",
                    store,
                    "-storepass",
                    "changeit",
                ],
                check=True,
                capture_output=True,
            )
        options += [
            f"-Djavax.net.ssl.trustStore={store}",
            "-Djavax.net.ssl.trustStorePassword=changeit",
        ]
    return [
        "java",
        *options,
        "-cp",
        ":".join(glob.glob(f"{SDK_DIRECTORY}/java{version}/*.jar")),
        str(source),
        *map(str, arguments),
    ]


def find_authority(cluster):
    return str(next(path for path in cluster.root.rglob("*") if path.name in ("ca.pem", "ca.crt")))
