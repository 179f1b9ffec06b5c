# N563: a healthy host refuses starts while many hosts leave (open, not reproduced)

**Found by.** A model that ran 3,600 daemons of commit 6a547762 on 36 machines.

**Symptom.** While 144 hosts ran `leave` within 10 s, a healthy host refused 5 starts beside free addresses. It was seen in one run.

**Cause.** Unknown. It may be that of [N467](n467-burst-beside-silent-hosts.md), since a leave also removes donors and matchmakers.

**Tried.** A simulated site of 200 hosts, 61% full. 40 hosts released their containers and left within 10 s, while three others started 50 containers a second each. Six seeds had no refusal.

**Next.** Let the starting host's own matchmakers leave, in a site of over 1,000 hosts with slow processors.

**Test.** None, since no simulation shows it.
