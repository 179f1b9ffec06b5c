# N388: a repeated `unreserve` of a nested reservation fails (partly open)

**Found by.** A model that acted as a tester, on real daemons.

**Symptom.** A shared gateway has its own /32 inside a wider static reservation. `unreserve` of that /32 succeeds. The same command then fails with "overlaps the reservation", although the manual says that it is safe to repeat. The plan stays correct.

**Cause.** The command marks its change as nested only while the plan has that reservation, which the fix of [N187](bug-n187-shared-gateway.md) introduced. Afterwards the /32 is an ordinary part of the wider reservation, and a part cannot be unreserved.

**Fix.** A daemon remembers each nested reservation that its own commands have named, and accepts that /32 again. Accepting every such /32 would report success to an operator who tries to take an address out of a static reservation.

**What remains, and why.** The repetition still fails on another host, or after a restart of the daemon. A host that has seen only the latest plan has the same inputs as if the /32 had never been reserved, and must then refuse. A complete fix needs a record of ended reservations in the plan, which is a change of its format and was not built.

**Tests.** `TestUnreserveOfANestedReservationIsIdempotent`. `TestUnreserveOfANestedReservationIsIdempotentOnAnotherHost` is expected to fail.

**Cost.** None.
