# N343: refusals named the wrong cause while an address waited for portmap (partly fixed)

**Found by.** Two models that acted as testers, after the fix of [N39](bug-n39-stale-port-mapping.md) had begun to keep such addresses on their host.

**Symptom.** `leave` advised restoring the host's links. A request for the address on another host blamed a healthy owner.

**Cause.** Both infer the cause from a transfer that did not happen.

**Fix.** `leave` names the published ports if only such addresses remain. `ringlet status` on the owner already did.

**Still open.** The other host's refusal. It needs a new reason in the owner's answer, which was not tried.

**Tests.** `TestLeaveNamesThePublishedPortsThatPreventIt`, and the expected failure `TestRefusedClaimNamesThePublishedPortsOfItsAddress`.

**Cost.** None.
