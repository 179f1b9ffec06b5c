# N256: the released address of a live guest on a tap passed the gate

**Found by.** A model that acted as a tester, with QEMU. These were gaps in the fix of K13.

**Symptom.** A container got the guest's address in three cases: the daemon restarted from a snapshot while the guest was paused, the guest received a download through a bandwidth limit, or it paused just after it had answered a probe.

**Cause.** A snapshot dropped the ID of a release without a namespace, so the address was no candidate of a paused guest. Other frames raised the tap's counter while the probes waited in its queueing discipline. An answer removed the address from the candidates of every tap, also from its own.

**Fix.** A snapshot keeps the ID of every gated release. Probes bypass the queueing discipline, and answers are read on the tap, before any filter or bridge. A guest counts as reading only if no probe was dropped and it read in each round.

Each tap also keeps the addresses that its guest has answered for. Such an address passes only when the tap closes, or when the guest is silent about it although no backlog can be the cause: it has read the probes and nothing else, or has answered two rounds for another address. [N274](n274-starved-guest.md) has since required a longer silence.

**Remainder.** A guest that no scan has reached since the daemon's start, and that keeps reading from a tap with a backlog of over 150 ms, looks like a busy guest without the address. The kernel does not show the length of that queue. Gating for every busy guest would drain the block. A restart also forgets a paused guest's address that was released before the raise to cluster version 4 ([N260](n260-restart-gates-old-releases.md)).

**Tests.** `TestSnapshotKeepsAReleaseWithoutANamespaceUnseen`, `TestReleasedAddressOfAGuestBehindABandwidthLimitStaysGated`, `TestReleasedAddressOfAGuestThatPausesAfterAnAnswerStaysGated`, `TestReleasedAddressOfAGuestWithAReceiveBacklogStaysGated`. `TestAddressOfAGuestThatHasHadAReceiveBacklogInEveryScanStaysGated` is expected to fail, as is one case of `TestReplayKeepsOnlyAReleaseThatHasNotPassedTheGateUnseen`. Two older tests took the probes from the tap with a filter that is now bypassed, and use a guest in user space instead.

**Cost.** While a scan probes, a short filter runs on each frame that the host receives. An address that a busy guest has given up stays gated until a scan finds the guest idle, unless it has another allocated address.
