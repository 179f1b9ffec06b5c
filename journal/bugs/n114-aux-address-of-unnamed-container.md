# N114: `--aux-address` took a running container's address

A model acting as a tester found it. The container's allocation had no name yet.

**Cause.** A Docker allocation without a name counted as an auxiliary address of cluster version 1.

**Fix.** Collection names those `(auxiliary address)`, and every other holder refuses the request. A reservation that finds a container is undone.

**Test.** `TestDockerUsesTheAddressPlan`. It had required the bug, and now names its holder. Two tests that created a network over an unnamed holder now reserve the address first.

**Cost.** If an older daemon holds an auxiliary address as an allocation, run `ringlet reserve` for it before creating another network with it.
