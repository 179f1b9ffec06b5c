# N343: refusals named the wrong cause while an address waited for portmap

**Found by.** Two models that acted as testers, after the fix of [N39](n39-stale-port-mapping.md) had begun to keep such addresses on their host.

**Symptom.** `leave` advised restoring the host's links. A request for the address on another host blamed a healthy owner.

**Cause.** Both infer the cause from a transfer that did not happen.

**Fix.** `leave` names the published ports if only such addresses remain. `ringlet status` on the owner already did.

**Second fix.** The owner's answer lists such addresses in a new field, which an older release ignores. The claim still waits until its timeout, because `portmap` may finish, and then names the cause.

**Tests.** `TestLeaveNamesThePublishedPortsThatPreventIt` and `TestRefusedClaimNamesThePublishedPortsOfItsAddress`.

**Cost.** None.
