# N568: `import` took a running virtual machine for an ended pod

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** The `Running` row of a guest was skipped, because no interface had its address. The address was allocated again. The guest was on a tap of the host, or bridged in a pod that had a second interface.

**Cause.** `import` trusts the kernel over the row unless the host has a sandbox. One IPv4 address anywhere in a namespace ruled that out, and the host's taps were not considered.

**Fix.** Each connected interface is judged by itself: it needs an address on itself, its bridge or a child, and no open tap on that bridge. Each open tap of the host counts as a sandbox too. `recover` and `reclaim` use the same count.

**Tests.** `TestAddressOnOneInterfaceHidesNoSandboxOnAnother`, `TestImportKeepsTheRunningRowOfAGuestOfTheHost`.

**Cost.** A host with unrelated virtual machines, or with a pod that has an interface without an address, now needs `import --force`, or `--ignore-sandboxes` after it has lost its state. A namespace that shows its allocation's address is not read, so a scan takes no longer.
