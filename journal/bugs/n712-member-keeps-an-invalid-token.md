# N712: a member kept a founding token that its record had invalidated

**Found by.** A tester (a model), on real daemons, in 2 of 2 runs. The fix of N438 caused it; commit 6a547762 does not have it.

**Symptom.** A host joined with only the line of a key, and later got the original key file. It kept the token that this file names. After the loss of `/var/lib`, `init` founded a second cluster while the host was cut off.

**Cause.** One method answered both whether a token permits `init` and whether there is one to delete. N438's record made the first answer false, and so prevented the deletion.

**Fix.** `Token.IsPresent` decides the deletion, and `Token.IsValid` the founding.

**Test.** `TestMemberDeletesTheTokenOfARecordedKey` fails without the fix. The tester's script passes.

**Cost.** None.
