# N297: a moved disk that was mounted late could not be adopted

**Found by.** A model that acted as a tester. Commit a80d4a5 has it too.

**Symptom.** A disk was mounted on a new machine whose daemon had already joined. `adopt-state` exited with 0, and kept the empty identity.

**Cause.** The disk's state was set aside as `replaced`, which cannot be adopted.

**Fix.** A state whose only fault is a move keeps the cause `moved`.

**Test.** `TestDiskOfAnotherMachineThatIsMountedLateCanBeAdopted`.

**Cost.** None.
