.PHONY: package

# Builds a .deb and a tarball into dist/. VERSION and GOARCH override the defaults.
package:
	packaging/build.sh dist
