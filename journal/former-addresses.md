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

## The missing rule

A model that acted as a tester then found five ways to lose the address: [N571](bugs/n571-failed-start-after-boot.md), [N572](bugs/n572-reload-then-reboot-changes-address.md), [N581](bugs/n581-repeated-adds-refused-after-boot.md), [N582](bugs/n582-burst-after-boot-changes-addresses.md) and [N583](bugs/n583-replaced-container-after-power-loss.md). The design above treated a return as one event, and asked the kernel again for each. Two statements replace that:

- An address of an earlier boot, released or not, is its container's first choice until that container has started in this boot.
- It is *vacant* once a complete scan has missed it, until a request gets it or a scan finds it. Its recorded namespace cannot exist, and nothing has been given the address, so a second scan could show no more than it could for a free address. Its container takes it at once.

| Option | Result |
|---|---|
| A longer wait than 500 ms | A request has 1.5 s, and N581's scans took longer than that. |
| Let a vacant address skip the gate at its release, for everybody | The gate also removes port mappings, which a saved firewall can restore after a boot. They would lead to another container. |
| **Skip the gate only for the former holder** | Chosen. On 3 cores, 0 of 500 repeated ADDs are refused instead of 322 to 432, and 0 of 250 pods change their address instead of 126 to 142. The earlier figures are from a busier machine. |

The first two were rejected by reasoning. The simulator's hosts record no boot, so its campaigns never reach this rule. The tests of `protocol/request` set the boot of a simulated node, and detect the mutations `found-address-is-vacant` and `address-of-this-boot-is-vacant`.
