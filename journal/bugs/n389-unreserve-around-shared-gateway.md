# N389: `unreserve` around a shared gateway succeeded and changed nothing

**Found by.** A model that acted as a tester, on real daemons.

**Symptom.** `unreserve` of a CIDR that was never reserved, but contains a shared gateway's /32, exits with 0. The /32 stays reserved. Around any other reservation, the command fails and names it.

**Cause.** A gateway's reservation outlasts a wider one ([N187](n187-shared-gateway.md)). So that the wider `unreserve` can be repeated, the plan accepts any CIDR that contains only such reservations. It does not record which CIDRs were once reserved.

**Fix.** The command refuses any CIDR that contains a shared gateway's reservation, and names that reservation. This includes a wider reservation that exists. A successful command therefore leaves nothing reserved in its CIDR, and its repetition succeeds too.

**Tests.** `TestUnreserveOfAnUnreservedCIDRAroundASharedGatewayIsRefused` and `TestWiderReservationEndsOnlyAfterItsNestedOne`.

**Cost.** A static reservation cannot end while it contains a shared gateway, as was already so below cluster version 4.
