# N567: cut-off depots run out far below an even share (open)

**Found by.** A model that ran 560 daemons of commit 6a547762, 112 of them depots, at 80% to 84% full.

**Symptom.** Cut-off depots ran out below 80% of their even share of the block. In the simulator, depots with 40 containers run out at about 70 of an even share of 128. In the real run, two depots that had just reconnected also refused 138 starts beside the hubs' free addresses. In a simulated fleet of 66 hosts with starts during the catch-up, depots refuse starts that arrive up to 4.4 s after the heal.

**Cause.** A site's [target share](../../docs/internals/space.md#between-sites) of the free space follows its addresses in use, plus a quarter of an even share per host. So busy hubs take most of a quiet depot's addresses. The expected 80% is the criterion of that run, not of this rule.

After a heal, the depot's own link is the limit. In one trace, a depot of two hosts made and accepted about 30 connections in 2 s, and its messages waited 1.6 s behind those handshakes. Each of its floods also drew 60 answers, after which it ordered from single hosts, which needed more connections.

**Attempts,** all simulated, and none kept:

| Change | Gain | Why not |
|---|---|---|
| A depot's target is at least the rest of its even share. | Depots ran out at 92 to 128 containers instead of 64 to 84, and 2 of 16 still below 80%. | The hubs kept 12 free addresses per host instead of 25. In their next burst, 93 to 120 of 240 starts waited instead of 9 to 21. The promise of 10 ms for most hosts outweighs a share that the manual does not promise. |
| Every flood asks a sample of about 4 hosts. | 229 refusals after the heal instead of 313, on 8 seeds; the last at 3.2 s | It is no fix, and a sample can miss the only donor. |

**Next.** Send a depot's liveness requests and answers through its uplink, instead of over direct connections.

**Tests.** `TestCutOffDepotCanAllocateMostOfAnEvenShare` and `TestReconnectedDepotServesItsStarts` are expected to fail.
