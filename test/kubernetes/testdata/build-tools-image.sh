#!/bin/sh
# Writes an image with this machine's BIRD and kube-router to $SHARED, in place of those of a registry.
# It follows build-base-image.sh.
set -eu
cp -a /run/base /run/tools
rm /run/tools/bin/ip
for name in bird birdc kube-router ipset xtables-nft-multi; do cp "$(command -v $name)" /run/tools/bin; done
for name in iptables ip6tables; do
	for suffix in '' -save -restore; do ln -s xtables-nft-multi "/run/tools/bin/$name$suffix"; done
done
extensions=$(echo /usr/lib/*/xtables)
libraries=$(ldd /run/tools/bin/bird* /run/tools/bin/ipset /run/tools/bin/xtables-nft-multi "$extensions"/* | grep -o '[[:space:]]/[^ ]* (' | tr -d ' \t(' | sort -u)
cp -RL --parents "$extensions" $libraries /etc/protocols /run/tools
tar -C /run/tools -cf /run/tools.tar .
podman import --change 'ENV PATH=/bin:/usr/local/bin' /run/tools.tar localhost/tools:test
podman save --output "$SHARED/image-tools.tar" localhost/tools:test
