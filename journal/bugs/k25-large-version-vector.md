# K25: a version vector exceeds a frame

**Found by** a model, and shown in a Go test: with 180,000 writers in the ring, no new host got the ring.

**Cause.** A query and its first answer each held a whole vector.

**Fix.** Queries, answers and pushes carry at most 65,536 entries. Dropping an entry is always safe, but a pull with a truncated vector would fetch the uncovered records every time. So a host whose ring has more writers pulls by hash.

**Test.** `TestRingWhoseVectorExceedsAFrameIsPulled`, which also limits the records of a later pull.

**Cost.** Above that limit a pull takes the round trips of a hash comparison. The formats are unchanged.

**Later.** [Waves](../waves.md) removed the vector, this limit and the test. A query now names at most 50 waves.
