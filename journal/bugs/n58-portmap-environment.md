# N58: `portmap` did not get the runtime's environment

A model acting as a tester found it. A relocated iptables could not find its extensions.

**Cause.** The plugin passed five variables.

**Fix.** It passes all of them, as the CNI specification requires of delegation.

**Test.** `TestPortmapGetsTheEnvironmentOfTheRuntime`.

**Cost.** None.
