# N235: an identity from a boot without the disk wins at a later late mount

**Found by.** A model acting as a tester of the storage fixes. Commit a80d4a5 has it too, without an archive.

**How it showed.** A host booted once without its disk and made one allocation. It rebooted with the disk and made 20. At a later boot the disk was mounted late, with no request in between, and all 20 were set aside as `moved`.

**Cause.** Beside another identity, `checkDisplacement` keeps the running state if it holds any allocation, also one of an earlier boot.

**Not fixed.** It widens [the remainder of N10](bug-n10-late-mount.md). Both states hold acknowledged allocations, so either choice sets some aside, and the sequences of two identities have no order. A full fix must merge the two, and was not attempted.

**Rejected, from reading.** Ignoring the allocations of earlier boots would let any other usable state displace a host's real one after a reboot.

**Test.** `TestLateMountDisplacesTheIdentityOfAnEarlierBootWithoutTheDisk` is the expected failure.
