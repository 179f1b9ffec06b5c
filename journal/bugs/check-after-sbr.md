# CHECK failed after `sbr` on a first interface

**Found by.** A model that fixed other bugs.

**Symptom.** CHECK reported that the route to the block was missing.

**Cause.** `sbr` replaces an interface's routes through a gateway by one default route in its own table.

**Fix.** If the interface has no route left in the main table, a default route counts for all of its family.

**Test.** `TestVethAsFirstInterfaceWithSBR`.

**Cost.** None.
