# N293: an iptables rule for established connections hid a dropping policy

**Found by.** A model that acted as a tester. Commit a80d4a5 has the bug too.

**Symptom.** The rules accepted outbound connections and their replies. Every connection from another host's containers was dropped, and `status` had no notice.

**Cause.** The evaluation took every iptables match of a connection state as met.

**Fix.** It decodes the states, as the fix of [N283](n283-policy-ignores-return.md) also needs.

**Test.** `TestNoticeFollowsTheVerdictsOfIPTables`.

**Cost.** None.
