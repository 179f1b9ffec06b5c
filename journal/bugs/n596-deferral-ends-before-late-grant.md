# N596: a restored donor's deferral ends before its lost grant has arrived

**Found by.** A model that was fixing [N510](n510-transfer-drops-pin.md), in the simulator only.

**Symptom.** Every host takes 15 s to pass a wave on, and the donor's change counts are lost. An image without its last grant boots, and 35 s later treats the granted address as ready. In the first trace it returned that address to its holder, in a record that equaled the lost one, so no check had noticed.

**Cause.** The deferral of [N462](n462-image-confirmed-while-waves-are-late.md) ends after the 30 s in which the fleet promises to converge. That is a timer, and no proof that the records have arrived.

**Still open.** No fix has been tried. The deferral could last until the host has received a wave that began after its boot.

**Test.** `TestDeferralLastsUntilTheLostGrantHasArrived` is the expected failure.
