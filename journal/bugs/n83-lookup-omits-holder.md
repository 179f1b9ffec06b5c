# N83: `lookup` omitted the holder of a reserved address

**Found by.** A model that acted as a tester, on the unchanged executables of a80d4a5.

**Symptom.** After `reserve` of an allocated address, `lookup` said `reserved` and named no container.

**Cause.** It did not ask the owner about any reserved address.

**Fix.** It asks, unless the block itself reserves the address. The state stays `reserved`, and the holder is named.

**Test.** `TestLookupNamesTheHolderOfAReservedAddress`.

**Cost.** Such a lookup needs one round trip, and fails while the owner is silent.
