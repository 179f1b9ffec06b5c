# N388: a repeated `unreserve` of a nested reservation fails (open)

**Found by.** A model that acted as a tester, on real daemons.

**Symptom.** A shared gateway has its own /32 inside a wider static reservation. `unreserve` of that /32 succeeds. The same command then fails with "overlaps the reservation", although the manual says that it is safe to repeat. The plan stays correct.

**Cause.** The command marks its change as nested only while the plan has that reservation, which the fix of [N187](bug-n187-shared-gateway.md) introduced. Afterwards the /32 is an ordinary part of the wider reservation, and a part cannot be unreserved.

**Fix.** None was tried, for lack of time. Accepting every such /32 would report success for an address that stays reserved, as in [N389](bug-n389-unreserve-around-shared-gateway.md).

**Test.** `TestUnreserveOfANestedReservationIsIdempotent` is expected to fail.
