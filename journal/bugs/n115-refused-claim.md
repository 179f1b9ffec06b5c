# N115: a refused static request released the holder

A model acting as a tester found it. On an unconfirmed host, or for an ID with another address, the request failed and the old container lost its address too.

**Cause.** The holder was released before the request was examined.

**Fix.** The release is a step of the request. `Allocator.ReleaseForClaim` checks the other reasons for a refusal under the same lock.

Replacing the holder in one step was not chosen, because it would bypass the gate. So a disk or scan that fails between the release and the claim still ends the allocation of the container that is gone.

**Test.** `TestRefusedClaimKeepsTheHolder`.

**Cost.** None.

**Remainder.** The release and the claim share one sync, so [the proof of K16](k16-refused-allocation-after-reboot.md) applies: after a power loss, a refused replacement equals a successful one. Without one, an attempt let the rollback restore the holder. It passed the test below, but gave a worse answer: when the claim's sync timed out and then completed, a lookup reported the holder as durably released, and the rollback brought it back. It was discarded. The holder has been shown to be gone, so no address is used twice. Its expected failure is `TestClaimThatIsNotSavedKeepsTheHolder`.

**The tester's script.** It later failed even without its trigger, because an unconfirmed host now returns no address. With `confirm-state` before its last request, it passes, and it still shows the bug on a80d4a5.

**The failed scan.** A replacement takes two scans: one shows that the holder is gone, and one passes the released address. If the holder is of an earlier boot and the claimant has its name, the address is now [vacant](../former-addresses.md#the-missing-rule), and the second scan is omitted (`TestReplacementByTheSameContainerSurvivesAFailedScan`).

An attempt omitted it for every replacement. That passed the expected failure, but the second scan also removes the old container's port mappings: `TestReplacementRemovesThePortMappingsOfTheGoneContainerFirst` then found its port leading to the new container. That is worse, so the attempt was discarded. Removing the mappings before the release was not built. While the holder has its allocation, the repair of the firewall restores them, and a removal that outlasts the request can delete those of a holder that returns. It needs a state in which an allocation exists but cannot be repeated. The expected failure is `TestReplacementByAnotherContainerSurvivesAFailedScan`.
