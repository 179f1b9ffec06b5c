# N389: `unreserve` around a shared gateway succeeds and changes nothing (open)

**Found by.** A model that acted as a tester, on real daemons.

**Symptom.** `unreserve` of a CIDR that was never reserved, but contains a shared gateway's /32, exits with 0. The /32 stays reserved. Around any other reservation, the command fails and names it.

**Cause.** A gateway's reservation outlasts a wider one ([N187](bug-n187-shared-gateway.md)). So that the wider `unreserve` can be repeated, the plan accepts any CIDR that contains only such reservations. It does not record which CIDRs were once reserved.

**Fix.** None was tried, for lack of time. Refusing the CIDR would make that repetition fail, as in [N388](bug-n388-repeated-nested-unreserve.md).

**Test.** `TestUnreserveOfAnUnreservedCIDRAroundASharedGatewayIsRefused` is expected to fail.
