# N132: a container got an `--aux-address` of a later block

A model acting as a tester found it. The network's subnet was wider than the blocks at its creation.

**Cause.** The driver accepted an address outside the blocks without reserving it.

**Fix.** It refuses an address that a later block could contain.

**Test.** `TestDockerUsesTheAddressPlan`.

**Cost.** Such a network must be created without that option.
