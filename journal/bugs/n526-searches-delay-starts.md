# N526: concurrent searches made starts late on every host

**Found by.** A model that tested commit 6a547762 as an operator, on real daemons.

**Symptom.** With a history of the default size, six searches at once made 55% to 83% of the starts late, for 20 s. All searches then timed out.

**Cause.** Each search decoded every batch of every segment, on a goroutine of its own that never yielded, in a process with at most three processors.

**Fix.** A host runs one search at a time, which sleeps after each 0.5 ms and reuses one buffer. It decodes only the batches whose bytes contain the address, the name or a change of ownership. With 240 MiB on four cores, six searches took 2.6 s in all, and none of 117 starts was late; the slowest took 1.6 ms.

**Cost.** Searches queue. One takes about 0.4 s for 256 MiB, so by extrapolation a host with over 10 GiB exceeds the 20 s after which it counts as not answering.

**Test.** `TestSearchesRunOneAtATime`, `TestSearchDecodesOnlyTheBatchesThatCanMatch`, `BenchmarkSearchSegment`.
