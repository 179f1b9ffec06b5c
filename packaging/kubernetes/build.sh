#!/bin/sh
# Usage: build.sh REPOSITORY OUTPUT_DIRECTORY
# Builds the image REPOSITORY:VERSION with Podman, and a chart that installs it. It also builds
# REPOSITORY:VERSION-bgp, which has BIRD, unless BGP_BASE_IMAGE is "none".
set -eu

usage='usage: build.sh REPOSITORY OUTPUT_DIRECTORY'
repository=${1:?$usage}
output_directory=$(realpath -m "${2:?$usage}")
cd "$(dirname "$0")/../.."
version=$(packaging/version.sh)
image=$repository:$(echo "$version" | tr + _)
root=$(mktemp -d)
trap 'rm -rf "$root"' EXIT

export CGO_ENABLED=0
go build -trimpath -ldflags "-s -X ringlet/internal/cli.version=$version" -o "$root/image/" ./cmd/ringlet ./cmd/ringlet-ipam ./cmd/ringlet-veth ./cmd/ringlet-kubernetes
install -m 755 packaging/fence-hook.sh packaging/kubernetes/kubernetes-fence-hook.sh "$root/image"
# Garbage collection finds the runtime's socket through these links, since the pod shares the
# node's PID namespace. Mounting the directories would also mount every container's file system.
mkdir "$root/image/run"
for directory in containerd crio k3s; do ln -s "/proc/1/root/run/$directory" "$root/image/run"; done
podman build --quiet --arch "$(go env GOARCH)" ${BASE_IMAGE:+--build-arg "BASE_IMAGE=$BASE_IMAGE"} \
	--file packaging/kubernetes/Containerfile --tag "$image" "$root/image" >/dev/null
images=$image
if [ "${BGP_BASE_IMAGE:-}" != none ]; then
	podman build --quiet --arch "$(go env GOARCH)" ${BGP_BASE_IMAGE:+--build-arg "BASE_IMAGE=$BGP_BASE_IMAGE"} \
		--file packaging/kubernetes/Containerfile.bgp --tag "$image-bgp" "$root/image" >/dev/null
	images="$images $image-bgp"
fi

cp -RL packaging/kubernetes/chart "$root/chart"
sed -i "s|^  repository: .*|  repository: \"$repository\"|" "$root/chart/values.yaml"
helm package --version "$version" --app-version "$version" --destination "$output_directory" "$root/chart"
for image in $images; do echo "Next: podman push $image"; done
