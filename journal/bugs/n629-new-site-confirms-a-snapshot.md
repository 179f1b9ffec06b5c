# N629: the first host of a new site confirmed an old snapshot

**Found by.** A model that acted as a tester, on real daemons.

**Symptom.** A day-old snapshot booted beside one cut-off host of five, and was `unconfirmed`. A host with a new site name started on that side. Without any command, the snapshot then returned the address of a container in the majority.

**Cause.** The cut-off host founded a domain for the new site, with itself as the only voter. That was a majority of a witness's site.

**Fix and cost.** Those of [N628](n628-domain-founded-in-a-minority.md): a domain without space, and without the host's row, is no majority.

**Test.** `TestFirstHostsOfANewSiteConfirmNoImage`, with one joiner, with three, and with a second boot of the snapshot. Its first version passed without the fix: its image listed the cut-off host as suspended, and a joiner asks only active members for a domain.
