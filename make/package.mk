.PHONY: package chart

# Builds a .deb and a tarball into dist/. VERSION and GOARCH override the defaults.
package:
	packaging/build.sh dist

# Builds the image REPOSITORY:VERSION with Podman, and its Helm chart into dist/.
chart:
	packaging/kubernetes/build.sh "$(REPOSITORY)" dist
