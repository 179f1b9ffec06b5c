# N183: an unrelated cluster prevented `init`

**Found.** A model acting as a tester found it. A host of a new cluster had the IP address of a dead member of a cluster on another block. That cluster's redials kept `init` refused.

**Cause.** The fix of [N5](n5-init-despite-refused-members.md) counted every cluster, because it could not know a dialer's blocks.

**Fix.** A member sends the prefix that covers all its blocks, in its hello and in its TLS server name. A cluster whose prefix is disjoint from the host's block prevents nothing.

**Test.** `TestOnlyAClusterThatMayUseTheBlockPreventsInit`.

**Cost.** That prefix travels unencrypted. An older daemon sends none, and still prevents `init`. So does a cluster whose blocks lie on both sides of the new one, until its dead member is reclaimed.
