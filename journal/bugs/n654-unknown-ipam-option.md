# N654: a mistyped `--ipam-opt` gave default addresses

**Found by.** A model acting as a tester, on commit 44cb002b.

**Symptom.** A Docker network with `--ipam-opt pools=NAME` was created, and its containers got addresses outside that pool.

**Cause.** The driver ignored every option but `pool`.

**Fix.** It refuses the network, unless the option starts with `com.docker.`. Docker does not replay that request, so existing networks keep working.

**Test.** `TestUnknownIPAMOptionIsRefused`.

**Cost.** A script that passes another driver's options must omit them.
