# N247: the addresses of an ended static reservation stayed pinned

**Found by.** A model that acted as a tester.

**Symptom.** After `unreserve`, each ordinary start that needed a formerly static address waited 0.85 to 1.44 s.

**Cause.** Only a new holder or owner ended a pin.

**Fix.** The end of a static reservation unpins its unallocated addresses. The replay of the plan's log entry does the same, so the log has no new entry. A running container keeps its pin.

**Test.** `TestUnreserveUnpinsOnlyTheUnallocatedAddresses`.

**Cost.** A container that is stopped during `unreserve` can lose its address to any start. Before, that needed a full block.
