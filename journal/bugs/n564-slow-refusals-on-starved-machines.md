# N564: refusals in a full block take up to 4.3 s on starved machines (open)

**Found by.** A model that ran `release-check` with 1,800 daemons of commit 6a547762 on 36 machines.

**Symptom.** 125 refusals took 2 to 4.3 s, against the promised 2 s. All came from two virtual machines that were losing 36% and 86% of their time to steal.

**Reproduction.** Four real daemons filled a /26. Signals let one of them run for a seventh of the time, while it got 60 requests without a send time.

| Stopped; running, ms | Slowest refusal, s | Over 2 s |
|---|---|---|
| 60; 10 | 1.53 | 0 |
| 600; 100 | 2.04 | 4 |
| 1,500; 250 | 3.25 | 48 |

**Cause.** The length of each stall matters, and not the share of time. A refusal is due after 1.45 s, so a stall of over 0.55 s from that moment makes it late. A request that arrives during a stall of over 1.1 s also gets too long a deadline, which is [N181](n181-pause-extends-deadline.md).

**Why it stays open.** A process that does not run cannot answer, and it does not know that a stall will follow. Only an earlier refusal would leave more slack. To survive every stall of 1.5 s it would have to come within 0.5 s, before a search has asked the fleet, which is the failed attempt of N181. The CNI plugin has its own timeout of 1.95 s.

**Test.** `TestRefusalIsOnTimeAlthoughAStallCoversItsDeadline` is the expected failure. `TestStarvedHostWithoutADonorRefusesOnTime` shows that a host with a tenth of a core, in stalls of 90 ms, refuses on time.
