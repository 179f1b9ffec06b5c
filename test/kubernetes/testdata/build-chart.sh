#!/bin/sh
# Usage: build-chart.sh SOURCE_DIRECTORY VERSION [BGP_BASE_IMAGE]
# Writes Ringlet's image and chart to $SHARED. It follows build-base-image.sh.
set -eu
export BGP_BASE_IMAGE=${3:-none} BUILDAH_ISOLATION=chroot
VERSION=$2 BASE_IMAGE=localhost/busybox:test "$1/packaging/kubernetes/build.sh" localhost/ringlet "$SHARED"
podman save --output "$SHARED/image-$2.tar" "localhost/ringlet:$2"
if [ "$BGP_BASE_IMAGE" != none ]; then podman save --output "$SHARED/image-$2-bgp.tar" "localhost/ringlet:$2-bgp"; fi
