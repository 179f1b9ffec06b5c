#!/bin/sh
# Configures Podman, and writes a BusyBox image to $SHARED, without a registry.
set -eu
printf '[storage]\ndriver = "vfs"\nrunroot = "/run/containers"\ngraphroot = "/var/lib/containers"\n' >/etc/containers/storage.conf
printf '[engine]\ncgroup_manager = "cgroupfs"\nevents_logger = "none"\n' >/etc/containers/containers.conf
echo '{"default": [{"type": "insecureAcceptAnything"}]}' >/etc/containers/policy.json

mkdir -p /run/base/bin /run/base/tmp /run/base/var
cp "$(command -v busybox)" testdata/serve-http /run/base/bin
for applet in $(busybox --list | grep -vx busybox); do ln -s busybox "/run/base/bin/$applet"; done
tar -C /run/base -cf /run/base.tar .
podman import --change 'ENV PATH=/bin' --change 'CMD ["sleep", "86400"]' /run/base.tar localhost/busybox:test
podman save --output "$SHARED/image-busybox.tar" localhost/busybox:test
