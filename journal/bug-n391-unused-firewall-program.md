# N391: a broken firewall program that `portmap` does not use delays a restart (open)

**Found by.** A model that acted as a tester. The fix of [N386](bug-n386-failing-nft.md) caused the case of `nft`; a80d4a5 has neither case.

**Symptom.** `nft` always fails, and `portmap` uses iptables, or the reverse. After a DEL with a published port, an ADD of the same ID fails with code 11 for about 32 s, so `podman restart` fails.

**Cause.** The check after `portmap` does not know which backend holds the rules. It keeps the record if either program fails, and an ADD waits for the removal of its ID's record.

**Why N386's fix stays.** Without it, a published port can lead to another container. That is worse than a refusal.

**Not tried.** The ADD could record a program that fails as absent. A probe that fails only once must then not hide the backend that `portmap` uses.

**Test.** `TestContainerWithAPublishedPortRestartsAlthoughNFTNeverWorks` is an expected failure.
