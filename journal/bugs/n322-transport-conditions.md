# N322: status reported a drop although a test of SYN or of a negated port accepted the traffic

**Found by.** A model that acted as a tester. Commit a80d4a5 has two of its three cases; the fix of [N283](n283-policy-ignores-return.md) added one.

**Symptom.** Rules such as `-p tcp --syn -j ACCEPT` let every connection pass, and `status` stated a drop.

**Cause.** Every test of the transport header counted as unmet.

**Fix.** The sample packets have SYN, a source port, and a low or a high destination port. Other fields of that header are unknown conditions. A rule that drops by such a test is still skipped.

**Test.** The cases with ports and flags in `verdict_test.go`.

**Cost.** Twice as many sample packets.
