# K2: a recent snapshot allocates while it is cut off

**Found by.** The models that wrote the code had recorded it as a limit. A model that acted as a tester reproduced it on a80d4a5.

**Symptom.** An image under 10 minutes old boots with no peer in reach, and after 5 s allocates addresses that it has given away.

**Cause.** It equals a quick reboot in a split.

**Fix.** None is possible. Take an image at time t. In one history the host then allocates or grants an address, and the image boots at t + 1 minute, cut off. In another the host loses power at t, and its disk boots at t + 1 minute, cut off. Disk, clock and network are equal. P3 requires an address in the second. Whichever free address the host chooses, the first history can be the one in which it had used that address.

What can be told apart is now detected: once such a host reaches a peer, its [change count](n41-snapshot-forgets-allocations.md) ends it even if it has lost only allocations, however many it has made since.

**Alternatives.** These attempts to refute the argument fail on paper. A reserve that is used only after a cut-off reboot can have been used between the image and its restore, and P3 covers all free space. A mark of a clean shutdown is in the image of a stopped machine too, and is absent after a power loss. A counter outside the disk, in a TPM or the firmware, is restored with a virtual machine, and many machines have none.

**Test.** The expected failure `TestRecentImageThatBootsCutOffAllocatesNoDuplicate`; `TestAllocationsWithoutAConfirmationDoNotHideAnOldImage`.

**Cost.** None.
