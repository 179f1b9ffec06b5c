#!/bin/sh
# Usage: build-chart.sh SOURCE_DIRECTORY VERSION
# Writes Ringlet's image and chart to $SHARED. It follows build-base-image.sh.
set -eu
VERSION=$2 BASE_IMAGE=localhost/busybox:test "$1/packaging/kubernetes/build.sh" localhost/ringlet "$SHARED"
podman save --output "$SHARED/image-$2.tar" "localhost/ringlet:$2"
