# N591: CHECK failed while the plugin and the daemon were of different releases

**Found by.** A model acting as a tester of the fix of [N492](n492-loopback-flow.md), which caused it. No release has it.

**Symptom.** CHECK returned code 101 for every container with a published port, during an upgrade or a rollback.

**Cause.** Each release required its own number of rules in each base chain, and the fixes of N492 and N495 had changed those.

**Fix.** The three NAT chains have their earlier numbers of rules again: the loopback guards stay there too, and the set of Services is a condition of the existing rule. CHECK reads only those chains. ADD and the repair also require the new chain and the set.

**Test.** `TestCheckAcceptsThePublishedPortsOfTheOtherRelease`.

**Cost.** Two redundant rules for the first packet of a connection.
