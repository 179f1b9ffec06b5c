# N467: a bursting host is refused after a quarter of its site falls silent

**Found by.** A model, in one run of `zones-faults --seed 1963966` on 40fa8bac, with 16,000 daemons on 140 machines. [The run](../where-the-time-went.md#zones-faults) failed the verdict `refusal`.

**Symptom.** In the smallest site, 228 of 914 hosts were paused or lost power, among them 11 of its 31 matchmakers. One host there was starting 50 containers a second. From 2.6 to 5.4 s after the failure, its starts waited for up to 1.4 s, and 29 were refused with `no_space`. It then recovered, while the silent hosts were still absent. The running hosts of its site had about 8 free addresses each.

**It was not overloaded.** Its machine was 69% idle, with 5% steal. The refused starts that were logged had spent their whole time waiting for peers. Two other machines of the site had up to 41% and 52% steal, and held 9 of the 20 running matchmakers. Among the other 177 bursting hosts without a fault, the longest wait for a peer was 0.33 s.

**The first search for the cause.** In the whole run the host sent 63 orders, of which 6 timed out, and 55 probes. In the simulator, the symptom depends on the share of the matchmakers that are silent. Our guess is that the host drains the donors of its own matchmakers, which then forward its orders to silent ones. Each simulated run silenced a quarter of the site in the third second of a burst:

| Hosts | Bursting | Silent | Runs with a refusal |
|---|---|---|---|
| 256 | 3 | Random hosts, paused | 0 of 30 |
| 914 | 10 | Random hosts, paused, and half of them also cut off | 0 of 12 |
| 200 | 1 | Also the next 1 to 5 matchmakers that got the host's own order | 0 of 5 |
| 200 | 2 | Also 5 or 7 random matchmakers of 15 | 0 of 60 |
| 200 | 2 | Also 9 of 15 | 4 of 30, with 139 to 205 of 800 starts refused |

The last row needs a larger share than the real run had, so its cause may differ. Commit 9bce0b70 refuses the same 205 starts with the test's seed, so the simulated bug predates the latest changes to refill.

**Cause.** Our guess was wrong. In the traced seed, the host's own two matchmakers were paused, and so were the next two that it dialed. The kernel of a paused host accepts a connection, so those dials hung for seconds, and the host tried no further candidate. It acted as its own matchmaker, emptied its five neighbors, and refused beside six running matchmakers. The real run had no such trace, so we only infer the same cause there. With 11 of 31 matchmakers silent, the first four of about one host in 100 are.

**Fix.** The probe by datagram, which only a resumed or restarted host used, now runs whenever a host of a large site has no matchmaker that answers.

**Test.** `TestBurstIsServedAlthoughManyMatchmakersFallSilent`. Six of 32 seeds had 107 to 300 refusals before, and none has now. The test runs three of the six.

**Cost.** While such a host has urgent demand, it sends one datagram to each matchmaker of its site, at most every 1.6 s.
