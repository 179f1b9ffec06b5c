# N391: a broken firewall program that `portmap` does not use delayed a restart

**Found by.** A model that acted as a tester. The fix of [N386](n386-failing-nft.md) caused the case of `nft`; a80d4a5 has neither case.

**Symptom.** `nft` always failed, and `portmap` used iptables, or the reverse. After a DEL with a published port, an ADD of the same ID failed with code 11 for about 32 s, so `podman restart` failed.

**Cause.** The check after `portmap` did not know which backend held the rules. It kept the record if either program failed, and an ADD waits for the removal of its ID's record.

**Fix.** One ADD of `portmap` uses one backend. `ringlet-veth` lists the new rules, and its record then names the other program as unused. The check ignores a failure of only that one. If no listing shows the rules, or a repeated ADD selects the other backend, both programs must work, as before.

**Alternatives.** A probe at the ADD that fails once would hide the backend that `portmap` then uses. A listing just before the DEL would miss the first backend of a repeated ADD.

**Tests.** `TestContainerWithAPublishedPortRestartsAlthoughTheUnusedFirewallFails`, and for the opposite mistake `TestDeleteKeepsItsRecordWhileAFirewallWithItsRulesFails`. A script stands for the nftables backend there. The tester's cases of this bug and of N386 pass with `portmap` 1.8.0.

**Cost.** Three to six more short processes in each ADD with published ports. If a container of such a host ends without a DEL, its address still stays there for 10 minutes, since a chained `portmap` may have used either backend.
