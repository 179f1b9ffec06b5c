# N563: a healthy host refuses starts while many hosts leave

**Found by.** A model that ran 3,600 daemons of commit 6a547762 on 36 machines.

**Symptom.** While 144 hosts ran `leave` within 10 s, a healthy host refused 5 starts beside free addresses. It was seen in one run.

**First attempt.** In a simulated site of 200 hosts, 40 left within 10 s while three others started 50 containers a second each. Six seeds had no refusal.

**Reproduction.** 40 of 200 hosts leave within 0.1 s, among them 10 of the 15 matchmakers, and each has 5% of a core. All four seeds refused 3 to 19 starts. With unlimited processors, or with the departures spread over 3 s, none did. The real run has no trace, so we only infer that it had this cause.

**Cause.** A matchmaker that has given up its identity keeps its links until its process ends, and answers each order at once without an address. Its hosts took that for a working matchmaker without a donor, and ordered from it every 50 ms, for 4 s and more. They also took its answer to a last resort as proof that no address exists.

**Fix.** A first result that ends an order without a grant, and without saying that there is no source, makes the matchmaker count as silent. The host turns to its other one, or [probes](n467-burst-beside-silent-hosts.md).

**Test.** `TestBurstIsServedAlthoughManyMatchmakersLeave`.

**Cost.** None known.
