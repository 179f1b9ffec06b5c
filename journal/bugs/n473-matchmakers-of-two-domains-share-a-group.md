# N473: matchmakers of two domains counted each other's groups

**Found by.** The campaign, on seed 91043876 at commit fa2c53ba. It was not run on real daemons.

**Symptom.** The rings of a healed cluster still differed 388 s after the last fault. Gossip worked: a-1 and a-5 transferred free addresses of the pool `blue` to each other about three times a second, so site b was always up to one wave behind. No safety check failed.

**Cause.** a-0 and a-5 were matchmakers of one domain, and exchanged reports with `scopeGroup`. A closure ended that domain. a-5 and a-1 joined the domain b1e2e6fa, and a-0 later joined 1091eb4a, in the same site.

1. `listRecipients` includes every node that has reported, and `storeReport` does not check the domain of a group. So a-0 and a-5 kept each other in `sources.groups`. The trace has a-5's group reports to a-0 until its end.
2. a-0 owned no address of `blue`, but `sumSite` published a-5's group as the free addresses of 1091eb4a.
3. `rebalancePool` on a-1 and a-5 saw a surplus there, and ordered one address. a-0 forwarded the order with `scopeGroup` to a-5, so the address came from the recipient's own domain.
4. The deficit stayed, and each grant reset `emptyOrderCount`, so the orders never ended.

**Wrong guess.** The message resembles that of [N470](n470-restarted-root-omits-a-pulled-wave.md). Neither its fix nor that of N469 is the cause: 40fa8bac, which precedes both, prints the same trace byte for byte. 9bce0b70 also stores a group without checking its domain.

**Fix.** `storeReport` withdraws a group of another domain, and `updateRecipients` removes the stored ones when the host's domain changes. Both are needed, because a host that only stops reporting leaves its last sum behind. A host without an identity reports domain 0, which counts as another domain, and itself keeps every group until it has joined. With only this change, the seed passed on commit f6726859, and failed without it.

**Test.** `TestMatchmakerCountsNoGroupOfAnotherDomain`. It replaces the replay of the seed, which any change of timing hid.

**Cost.** None.
