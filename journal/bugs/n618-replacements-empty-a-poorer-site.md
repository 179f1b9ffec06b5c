# N618: replacements for deferred addresses emptied a poorer site

**Found by.** A model that acted as a tester, on real daemons. It was a regression of the fix of N587.

**Symptom.** Six one-host sites booted with new IP addresses. A site of 6 hosts fell from about 100 free addresses per host to about 10, and refused 114 to 180 of 240 starts in the next split.

**Cause.** A replacement order could take the spare addresses of any site with more hosts, however few that had.

**Fix.** A poorer site lends only while it has at least 1,536 free addresses, which is 8 replacement reserves, and over half as many per host as the requester's site. No message changes.

**Rejected, not built.** Lending while the lender's mean exceeds the requester's usable count. That count starts at 0 on each such host, so six of them would together still take two thirds of the lender's addresses.

**Cost.** While no site meets these conditions or is richer, a host gets no replacement ahead of demand, as on commit `6a547762`. The conditions use the lender's last report, so orders that arrive together can take it below them.

**Tests.** `TestReplacementsDoNotEmptyAPoorerSite` fails without the fix: the large site falls from 454 free addresses to 221, and with the fix keeps all. `TestReplacementLeavesTheLenderHalfOfTheOwnMean` checks the second condition.
