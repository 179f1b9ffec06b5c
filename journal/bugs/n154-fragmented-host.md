# N154: each allocation read all of a host's ranges

**Found by.** A model that acted as a tester, on the unchanged executables of a80d4a5.

**Symptom.** On a host with 32,767 single free addresses, a start took 5 to 6 ms, and a burst of 500 took up to 2.5 s.

**Cause.** Whenever its current range was used up, the allocator compared all owned ranges, under its mutex.

**Fix.** It compares the first 512, and takes the lowest free address if none of them has one.

**Test.** `TestAllocationComparesABoundedNumberOfRanges`.

**Cost.** A host with over 512 ranges packs its containers less well.
