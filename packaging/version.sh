#!/bin/sh
# Prints $VERSION, or else the latest tag of the form v1.2.3, followed by the commit's
# number and hash if the commit is not that tag's. It omits the "v".
set -eu
cd "$(dirname "$0")/.."

get_version() {
	if [ ! -e .git ]; then
		echo 0.0.0
	elif ! git describe --tags --match 'v[0-9]*' --exact-match 2>/dev/null; then
		tag=$(git describe --tags --match 'v[0-9]*' --abbrev=0 2>/dev/null || echo 0.0.0)
		echo "$tag+git$(git rev-list --count HEAD).$(git rev-parse --short HEAD)"
	fi
}

version=${VERSION:-$(get_version)}
echo "${version#v}"
