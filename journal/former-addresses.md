# A container's address across a reboot

**Problem.** An allocation survives a reboot, but the runtime ends it. It stops its containers at a shutdown, or releases their old attachments after the boot. With real runtimes, a container without a static address kept it in only one case:

| Runtime | Before | Now |
|---|---|---|
| Podman 4.3, after a power failure: ADD with the same ID | Kept | Kept |
| Podman, stopped before the shutdown | New | Kept |
| DEL and then ADD after the boot | New | Kept |
| A CRI pod, whose new sandbox has another ID | New | Kept |
| Docker 29, stopped or after a power failure | New | Kept |
| Docker 20.10 | New | New |

**Options.**

| Option | Result |
|---|---|
| Ignore a DEL for an allocation of an earlier boot | Misses the clean shutdown, and leaks the address of every removed container for an hour. |
| Allocate the last releases again at the boot | A confirmed release would be undone. |
| Pin those addresses | A container that never returns keeps its address from the fleet until no other is left. With an expiry, a full host would wait for peers beside free addresses. |
| Derive Docker's allocation ID from the name | After `docker rename`, two containers would have one ID, and so one address. |
| Ask an older Docker which container is starting | Its request has nothing to match. A MAC address, if requested, is new at each start. |
| **Prefer the former address** | Chosen. It only orders the free addresses, so it affects neither uniqueness nor leaks. |

The other options were rejected by reasoning, and not built.

**Design.** The allocator remembers the last holder of each released address. The key is the network, the interface and the container's name, or its ID if it has no name. The log already has each release with its holder, and a snapshot repeats them with existing entry kinds, so an earlier release still opens the state. Only Docker's pool is a new attribute. After a restart every replayed release starts a new reuse delay, which keeps other containers off those addresses for the first 30 s.

The preference applies only across a boot. Within one boot the address is usually still in quarantine, so every restart would wait for a scan. A deferred address is preferred only if the request would get a deferred one anyway, because a lost grant may cover it.

**Cost.** An allocation, its attributes and its release take 3.5 to 4.1 µs instead of 2.9 to 3.1 µs in the allocator (3 runs each, on 3 shared cores), beside about 400 µs for the sync. A request that follows its own release after a boot waits for one scan, at most 500 ms.

**Tests.** `test/containers/reboot_test.go` runs the real runtimes, with a new boot ID, killed processes and an erased `/run`. Each test fails without the preference. Docker 29 was a dockerd built from `github.com/moby/moby/v2` at `v2.0.0-beta.14`; CI has only 20.10, and covers the name in `TestNamedEndpointGetsItsFormerAddressAfterABoot`.
