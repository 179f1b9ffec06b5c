# N517: a partial history was marked complete

**Found by.** A model that tested commit 6a547762 as an operator, on real daemons.

**Symptom.** An address had moved from site b to site a. While b was cut off, `history IP` omitted the earlier holder and exited with 0.

**Cause.** The history began wherever the earliest available record did.

**Fix.** The time from the start of the retention to the first record is a gap if that record is a transfer from another owner, or if a host is unreached. A founder's share needs no earlier record, so one dead host does not make every answer incomplete.

**Cost.** If `history-max-mib` has deleted a donor's records within the retention, `history IP` now exits with 2.

**Test.** `TestHiddenEarlierOwnerIsAGap`, `TestHealthyFleetHasNoGaps`. `TestAllocationOnASilentHostHasAnUnknownEnd` now also expects this gap, because its only segment begins with a grant.
