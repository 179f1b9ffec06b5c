# N596: a restored donor's deferral ends before its lost grant has arrived

**Found by.** A model that was fixing [N510](n510-transfer-drops-pin.md), in the simulator only.

**Symptom.** Every host takes 15 s to pass a wave on, and the donor's change counts are lost. An image without its last grant boots, and 35 s later treats the granted address as ready. In the first trace it returned that address to its holder, in a record that equaled the lost one, so no check had noticed.

**Cause.** The deferral of [N462](n462-image-confirmed-while-waves-are-late.md) ends after the 30 s in which the fleet promises to converge. That is a timer, and no proof that the records have arrived.

**Fix.** The deferral ends on evidence. The host requests two rounds, to which the recipient of a grant reports it, and then merges the replicas of a majority of the voters, which have stored the checkpoint. A member that has missed those rounds is suspended, and stays a blocker. The awaited epoch is in the log.

**Rejected.** A wave that began after the boot need not have the record ([late waves](../late-waves.md)). Asking every member costs one answer per member and boot, whereas hosts that boot together share the rounds.

**Test.** `TestDeferralLastsUntilTheLostGrantHasArrived`, formerly the expected failure, and `TestDeferralAfterAFastBootEndsOnceTheVotersHaveAnswered`. No model has this rule.

**Cost.** Up to two rounds and 21 dials after a boot that no round has noticed. Without a quorum the deferral lasts, as it did before.
