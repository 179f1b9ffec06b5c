# N711: on a host in a user namespace, a published port does not answer on 127.0.0.1

**Open.** It is a regression of [N492](n492-loopback-flow.md)'s fix. Commit 6a547762 does not have it.

**Found by.** The model that wrote that fix. Another model compared both releases on real daemons, on Linux 7.3.

**Symptom.** On a host that is itself an unprivileged container, a connection to a published port on `127.0.0.1` times out. So a mapping with that `hostIP` has no use. The ADD succeeds, and `status` has no notice. The port answers on the uplink's address, for the host, another machine, another container and the container itself, also after the repair of a flushed firewall.

**Cause.** Recent kernels refuse a rule that writes a header in a user namespace. The plugin then omits those writes, and without `route_localnet` the kernel does not route the packet. The same refusal keeps the tunnel from such a host, in commit 6a547762 too.

**Attempts.**

| Option | Result |
|---|---|
| Source NAT instead of a write, before the route lookup | The kernel refuses it in the output hook (`EOPNOTSUPP`). In the next hook, the lookup has already failed. |
| `route_localnet`, only where the write is refused | The port answers, but that is N492 again on such hosts, without the operator's consent. |
| `route_localnet` with a guard outside nftables | Not built. N492 lists why each such guard fails open, or breaks another plugin. |

**Why N492's fix stays.** A container that reaches the host's loopback services is worse than a port that a local client must reach on another address. An operator who prefers that risk sets `net.ipv4.conf.all.route_localnet=1`. Ringlet's guards then apply for as long as its rules exist.

**Test.** `TestPublishedPortOfAHostInAUserNamespace` is the expected failure, on a kernel that refuses the write. It also tests the ADD, the uplink's address and the workaround.
