#!/bin/sh
# Usage: build.sh OUTPUT_DIRECTORY
# Builds the .deb and the tarball, which hold the same files.
set -eu
umask 022

output_directory=$(realpath -m "${1:?usage: build.sh OUTPUT_DIRECTORY}")
cd "$(dirname "$0")/.."

version=$(packaging/version.sh)
architecture=$(go env GOARCH)
root=$(mktemp -d)
trap 'rm -rf "$root"' EXIT
chmod 755 "$root"

export CGO_ENABLED=0
go build -trimpath -ldflags "-s -X ringlet/internal/cli.version=$version" -o "$root/usr/bin/ringlet" ./cmd/ringlet
mkdir -p "$root/usr/lib/cni"
for plugin in ringlet-veth ringlet-ipam; do
	go build -trimpath -ldflags -s -o "$root/opt/cni/bin/$plugin" "./cmd/$plugin"
	# Debian's containerd looks for plugins in /usr/lib/cni.
	ln -s "../../../opt/cni/bin/$plugin" "$root/usr/lib/cni/$plugin"
done

write_completion() {
	mkdir -p "$(dirname "$root/usr/share/$2")"
	GOARCH=$(go env GOHOSTARCH) go run -trimpath ./cmd/ringlet completion "$1" >"$root/usr/share/$2"
}
write_completion bash bash-completion/completions/ringlet
write_completion zsh zsh/vendor-completions/_ringlet
write_completion fish fish/vendor_completions.d/ringlet.fish

install -D -m 644 -t "$root/usr/lib/systemd/system" packaging/ringlet.service
install -D -m 644 -t "$root/usr/share/ringlet" packaging/ringlet.toml packaging/10-pods.conflist packaging/prometheus/alerts.yml \
	packaging/prometheus/dashboard.json packaging/routing/*.conf
install -m 755 -t "$root/usr/share/ringlet" packaging/fence-hook.sh
install -D -m 644 -t "$root/usr/share/doc/ringlet" README.md CHANGELOG.md
# The manual links to the journal.
cp -R --no-preserve=mode docs journal "$root/usr/share/doc/ringlet/"

name=ringlet_${version}_$architecture
mkdir -p "$output_directory"
# The tarball has no directory entries, so extracting it changes no existing directory.
# It has copies instead of links, which would replace the plugins where both paths are one directory.
find "$root" ! -type d -printf '%P\n' | sort |
	tar -czf "$output_directory/$name.tar.gz" --dereference --hard-dereference --owner 0 --group 0 -C "$root" --files-from -

install -D -m 755 -t "$root/DEBIAN" packaging/debian/preinst packaging/debian/postinst packaging/debian/prerm packaging/debian/postrm
{
	cat packaging/debian/control
	echo "Version: $version"
	echo "Architecture: $architecture"
	echo "Installed-Size: $(du -sk "$root" | cut -f 1)"
} >"$root/DEBIAN/control"
dpkg-deb --root-owner-group -Zgzip --build "$root" "$output_directory/$name.deb" >/dev/null
ls "$output_directory/$name".*
