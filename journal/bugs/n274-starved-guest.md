# N274: a guest whose processor stalled for one scan lost its released address

**Found by.** A model that acted as a tester, with QEMU. It is a gap in the fix of [N256](n256-guest-passes-gate.md).

**Symptom.** A low-priority guest ran beside two busy processes. Its released address passed the gate, although it had answered for it, and a container got it.

**Cause.** A tap counts a frame as read when QEMU copies it to the guest's queue. So the guest seemed to have handled the probes, and one silent scan sufficed.

**Fix.** Unless the guest answers for another address, it must be silent for 20 s and in four scans.

**Still open.** A guest that stalls in every one of those scans, or before any scan has had its answer, looks like an idle guest without the address. Keeping the address until the tap closes would cover only the first case, and would leak each address that a running guest gives up; it was not attempted. The expected failure is `TestAddressOfAGuestWhoseProcessorStallsInItsFirstScanStaysGated`.

**Test.** `TestAddressThatAGuestHasAnsweredForPassesOnlyAfterALongSilence`.

**Cost.** An address that a running guest has given up stays gated, and fails `check`, for at least 20 s longer. With the slowest scans, that is about 4 minutes.
