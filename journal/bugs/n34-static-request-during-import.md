# N34: `allocate --address` returned a running container's address

A model acting as a tester found it. It happened during an import.

**Cause.** Every claim without a namespace then counted as an import.

**Fix.** Only `"configured": true` passes the gate.

**Test.** `TestNewContainerCannotClaimAConfiguredAddressDuringAnImport`.

**Cost.** A program that imports through the API must send that field.
