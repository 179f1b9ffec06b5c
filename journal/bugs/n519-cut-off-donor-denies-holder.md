# N519: a donor that was cut off during an export denied the holder

**Found by.** A model that tested commit 6a547762 as an operator, on real daemons.

**Symptom.** The donor's site completed an export without it. On the donor, `lookup --at` said that no container had the address, while one in another site did.

**Cause.** The recorder followed the ring, which names the donor until the export's quorum write has been acknowledged.

**Fix.** It follows the allocator. `ownership` reports each transfer, with its records, in the event that gives the addresses up.

**Cost.** None measured.

**Test.** `TestDonorWithAPendingExportReportsAGap`.
