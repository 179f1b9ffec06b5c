# K17: needless and late refusals under overload (open)

**Found by.** The models that wrote the code, in the testbed's presets.

**Symptom.** With 1,800 daemons on 32 cores, starts were refused beside free addresses, after up to 6.4 s. Slow fsyncs and a fresh cut cause needless refusals too.

**Cause.** Not isolated. N89, N90, N92 and N94 to N98 were causes in the logic.

**Fix.** Those are fixed. The presets have not been run again since, so the size of the rest is unknown.

**Test.** `TestFirstBurstAfterDisksBecomeVerySlowIsServed` is expected to fail. It covers slow disks only.

**Cost.** None.
