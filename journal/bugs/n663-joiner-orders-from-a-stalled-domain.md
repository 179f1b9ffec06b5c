# N663: the first joiner of a site without a quorum was refused while it served

**Found by.** A model that acted as a tester, on real daemons, in sites of 120 and 257 hosts. Commit 6a547762 has it too.

**Symptom.** The joiner founded a second domain and reported `serving`. Its starts were refused for 2 to 3 s, although another site had a quorum and free addresses.

**Cause.** The first domain's hosts offer their addresses until an export of their own has stalled. They are the joiner's neighbors and have the most addresses, so it ordered from one after another, for 350 ms each.

**Fix.** A matchmaker orders only last resorts from another domain of its own site that seems to have no quorum. The general estimate alone was not enough: in 7 of 15 simulated joins the joiner had not learned of the lost quorum yet. So a domain also counts as stalled while it is at the epoch under which this process's admission timed out.

**Test.** `TestFirstJoinerOfASiteWithoutAQuorumIsServedByAnotherSite` fails without the fix. In 15 simulated joins to sites of 20 to 120 hosts, the first start now takes 0.06 to 0.23 s. Before, 9 joins took 0.3 to 1.4 s or were refused.

**Cost.** If the first domain has its quorum again but no new epoch, and no other site has addresses, a start that needs its addresses waits 0.6 s longer.
