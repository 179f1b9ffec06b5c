# N462: a restored image is confirmed while waves are late

**Found by.** A model that read the [histories of 16,000 daemons](../record-spread-at-16000-hosts.md#the-wait-after-a-fast-boot), in which records took up to 13 s. It was then reproduced in the simulator. A model that acted as a tester later showed it on six real daemons. It is what remains of [N393](n393-restore-outruns-gossip.md).

**Symptom.** `a-5` grants an address to `a-39`, and loses power. An image from just before the grant boots, is confirmed, and allocates that address too. No link is cut, and no other host fails.

**Cause.** All of these must hold:

1. The image is restored to the same disk, without `ringlet reset`. It has every change that a witness knows of.
2. The grant reaches its recipient, but the change count that follows it reaches no witness, directly or through a neighbor.
3. The grant's record has reached no witness at the confirmation. The host waits for it until 1 s after the daemon's start, or until an uptime of 5 s in a busy fleet. A witness without a wave for 8 s reports an idle ring, which removes the wait for 5 s.

Simulated, with 40 hosts and no downtime. Each host takes the given time for a push or a wave.

| Delay per hop | The donor's counts | Duplicates in 20 seeds | Served after |
|---|---|---|---|
| None | Dropped | 0 | |
| 1 s | Dropped | 5 | 5 s |
| 3 s or 15 s | Dropped | 17 | 5 s |
| 15 s, since 13 s before the grant | Dropped | 17 | 1 s |
| 3 s or 15 s | Delivered | 0 | |

**Failed attempts.** Each rule that proves the image current makes a donor or a rebooted host wait for hosts that may be dead. See [the options](../late-waves.md).

**Fix.** The host need not know whether it is current, if it avoids the addresses in doubt. If its machine has been up for under 30 s, a witness has been running for longer, and no round has noticed the downtime, it [defers](../../docs/internals/identity.md#deferred-addresses) the addresses on its disk unless every member of its domain has answered. Its first starts wait for a grant. That does not depend on the witnesses' report of a busy ring, so a stalled witness no longer removes the protection. A host also [waits for a linked peer that is late](../proof-of-life-at-boot.md).

The first version let the host coalesce a new grant with its deferred addresses. That record superseded the forgotten grant, and so the proof that the disk was stale. Coalescing now skips deferred addresses.

**Rejected.** Counting every witness without a recent wave as busy: an idle fleet has no waves, so each fast boot would refuse starts for 5 s, and later records would still be missed. Deferring after every boot: most containers would lose their former addresses.

**What remains.** The host uses a deferred address for a static request, or if no peer has another. Both are forms of [K4](k4-unseen-grant.md), whose proof covers them. The deferral first ended on a timer ([N596](n596-deferral-ends-before-late-grant.md)).

**Tests.** `TestImageThatLacksATransferAllocatesNoDuplicateWhileWavesAreLate`, formerly an expected failure, and `TestImageThatLacksATransferAllocatesNoDuplicateBesideIdleWitnesses`. `TestImageThatLacksATransferRefusesAClaimOfItsAddress` is K4's expected failure. No model has the deferral.

**Cost.** After such a boot the first start waits for one grant, 1 ms in the simulator. For about 20 s, containers get other addresses than before their DEL, and up to 192 addresses move to the host.

## After a round has noticed the downtime

Such a host deferred nothing. With 40 simulated hosts and 15 s per hop, an image that booted once all had the epoch of its suspension allocated a duplicate in 3 of 10 seeds. That epoch had arrived before the grant in its checkpoint.

**Fix.** Before its confirmation, a suspended host merges the replicas of most voters, which have that checkpoint (`verification/checkpoint.go`). It needs none if every active member has answered. If they take over 1 s, it is confirmed without them, and defers its addresses until they answer. So the timeout selects only between two safe results.

**Rejected.** Deferring during the fetch, instead of waiting for it: the starts of every boot would arrive in those milliseconds, and lose their former addresses.

**Tests.** `TestImageThatLacksATransferAllocatesNoDuplicateAfterARoundHasNoticedItsDowntime`, formerly the expected failure, `TestVotersExposeTheImageOfASuspendedHost` and `TestSuspendedHostDefersAddressesOnlyUntilTheVotersAnswer`. The mutations are `suspended-host-skips-the-checkpoint` and `missing-checkpoint-defers-nothing`. They are simulated, and no model has this rule.

**Cost.** Almost every reboot dials up to 21 voters, as one after a long downtime already did. Among 30 simulated hosts it served 4.5 ms after the daemon's start. A host that reaches no majority of them serves 1 s later, and for 5 s its starts wait up to 1.5 s for other addresses.
