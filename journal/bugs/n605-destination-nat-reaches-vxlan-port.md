# N605: a destination NAT to the VXLAN port let a container inject packets

**Found by.** A model that reviewed the guards of N491.

**Symptom.** With a rule on the receiving host that redirects another UDP port to the VXLAN port, a masqueraded container's packet was decapsulated.

**Cause.** The sender's host guards only the VXLAN port, and the receiver saw a member's source after the translation.

**Fix.** The receiver drops a VXLAN packet whose connection is translated. Members' packets are untracked.

**Test.** `TestTunnelCoexistsWithOtherProgramsRules`.

**Cost.** One comparison for each received VXLAN packet.
