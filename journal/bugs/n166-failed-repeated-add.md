# N166: a failed repetition of ADD detached a running container

A model acting as a tester found it. `iptables` failed after the daemon had granted the repetition.

**Cause.** The plugin had replaced the working pair by then, so its clean-up found no address to keep.

**Fix.** It notes the addresses before it replaces the pair. After a failure it keeps the allocation and the port mappings, and restores the addresses and a default route if the new pair is incomplete.

**Test.** `TestRepeatedAddThatFailsAfterTheGrantKeepsTheAttachment`.

**Cost.** None.
