# N388: a repeated `unreserve` of a nested reservation fails

**Found by.** A model that acted as a tester, on real daemons.

**Symptom.** A shared gateway has its own /32 inside a wider static reservation. `unreserve` of that /32 succeeds. The same command then fails with "overlaps the reservation", although the manual says that it is safe to repeat. The plan stays correct.

**Cause.** The command marks its change as nested only while the plan has that reservation, which the fix of [N187](n187-shared-gateway.md) introduced. Afterwards the /32 is an ordinary part of the wider reservation, and a part cannot be unreserved.

**First fix.** A daemon remembered the nested reservations that its own commands had named. The repetition still failed on another host, or after a restart. Accepting every such /32 would report success to an operator who tries to take an address out of a static reservation.

**Fix.** From cluster version 5, the plan lists each ended nested reservation, for as long as a static one covers it. The daemon's memory is deleted.

**Tests.** `TestUnreserveOfANestedReservationIsIdempotent`, `TestUnreserveOfANestedReservationIsIdempotentOnAnotherHost` and `TestPlanOfClusterVersion4ListsNoEndedReservation`.

**Cost.** An ended reservation counts toward the limit of 4,096. At cluster version 4 the repetition now fails on every host, and changes nothing.
