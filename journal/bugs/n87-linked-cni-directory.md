# N87: the packages broke where the CNI directories are linked

**Found.** A model acting as a tester found it. With `/usr/lib/cni` as a link to `/opt/cni/bin`, the `.deb` did not install, and the tarball replaced each plugin by a link to itself.

**Cause.** A plugin and its link had the same path.

**Fix.** The tarball has copies instead of links. On such a host the `.deb` diverts its links before it unpacks.

**Rejected.** Creating the links in `postinst` would leave containerd without plugins during the upgrade from a package that owned them.

**Test.** `TestPackagesRunTheMainJob`.

**Cost.** The tarball holds each plugin twice.
