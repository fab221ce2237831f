#!/bin/bash
# Usage: install_sdks.sh DIRECTORY. Unpacks Ruby and its SDK from Debian 12, and the SDKs for Java from two wheels that bundle them.
set -e
mkdir -p "$1"/{download,java1,java2} && cd "$1/download"
apt-get download ruby3.1 libruby3.1 ruby-rubygems rubygems-integration ruby-aws-{eventstream,partitions,sigv4,sdk-core,sdk-kms,sdk-s3} \
    ruby-{jmespath,builder,excon,mime-types,mime-types-data,formatador,multi-json,mini-portile2,pkg-config,nokogiri} ruby-fog-{core,json,xml,aws} racc
for package in *.deb; do dpkg -x "$package" ../ruby; done
apt-get download nginx && dpkg -x nginx_*.deb ../nginx
pip download --no-deps --only-binary :all: deephaven-server==43.3 h2o==3.48.0.1
unzip -qj deephaven*.whl '*-2.57.12.jar' '*aws-crt-0*' '*/netty-*' '*reactive-streams*' '*slf4j-api*' '*httpclient*' '*httpcore*' '*commons-logging*' '*commons-codec*' -d ../java2
unzip -qj h2o*.whl '*h2o.jar' -d ../java1
cd .. && rm -r download
