# N626: an overloaded fleet converges slowly after the loss of its root (open)

**Found by.** A model that changed the waves, in the simulator, when the seed of an overload test began to select the root.

**Symptom.** The root of the gossip crashes or pauses while the processors are overloaded. With 0.2% of a core for each of 30 hosts, agreement takes 25 to 41 s, and the hosts pull 2.4 to 3 records for each new one. In a mass failure among 240 hosts, agreement takes 14 to 25 s if the root is hit, and 1 to 2 s otherwise. Commit 4c475138 needs 15 to 25 s there, so the faster waves are not the cause. It was not run on real daemons.

**Cause.** The hosts keep advertising the lost root for over 15 s, because its notices circulate for longer than the limit of 1.5 s.

**Failed attempts.** [Two rules](../backup-parents.md#the-root). A root's claim probably needs a sequence number.

**Test.** `TestOverloadedHostsPullLittleMoreThanWhatTheyLackAfterTheRootsCrash` is an expected failure. The two other tests of overload spare the root, as their seeds used to.
