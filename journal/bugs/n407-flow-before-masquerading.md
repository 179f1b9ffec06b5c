# N407: a flow that began before the masquerading rules never got a reply

**Found by.** A model that acted as a tester. Commit a80d4a5 has the bug too.

**Symptom.** A container began to send from one socket just after a reboot with many routes, or during a reload of the firewall. That flow had no reply after 100 s, while new ones worked.

**Cause.** Beside any other NAT chain, conntrack records such a flow as untranslated, and each packet renews the entry.

**Fix.** Whenever the daemon has had to install its table, it deletes the flows out of the blocks that have had neither a reply nor source NAT. A flow with a reply works, and a new source address would break it.

**Alternatives.** Installing the rules before the routes would not cover a reload. Packets are still lost until the rules exist, as they are until the routes do.

**Test.** `TestUnansweredFlowIsMasqueradedOnceTheRulesExist`.

**Cost.** One read of the conntrack table for each installation, which delays the next update of the routes by up to about 1 s on a full table.
