# N651: a partial joiner that had lost its only link stayed `joining`

**Found by.** A model, with schedule seed 901000309 on 44cb002b. It has not been shown on real daemons.

**Symptom.** A reinstalled seed fetched its own site's tables from a member that had dialed it, and lost that link. The members kept probing it, but it never joined.

**Cause.** A host dialed a member back only while it knew no member. But [those tables](../joiner-before-the-ring.md) named only dead hosts, and the other seeds were dead too. Outside the simulator that takes a site of at least 256 members.

**Fix.** A partial host without a link also dials back (`joinOnContact`).

**Test.** `TestPartialHostWithoutALinkDialsBackAMember`. Its first versions passed without the fix, because members also link to a host with a row, and to the seeds while a site is unreachable.

**Cost.** None.
