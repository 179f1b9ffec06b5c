# N259: an IPv6 flow of a chained port mapping reached the next holder

A model acting as a tester found it. A dual-stack container ended without a DEL, and another got its address with `--ip`.

**Cause.** A client's packets created the flow again until the mapping was removed. After that removal, the plugin deleted only the flows of the IPv4 address, which is in the name of its file.

**Fix.** The file lists both addresses, and the plugin deletes the flows of both.

**Test.** `TestChainedPortMappingEndsAlthoughItsNamespacePathIsReused`.

**Cost.** None.
