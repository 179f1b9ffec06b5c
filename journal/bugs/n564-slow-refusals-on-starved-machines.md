# N564: refusals in a full block take up to 4.3 s on starved machines (open, not reproduced)

**Found by.** A model that ran `release-check` with 1,800 daemons of commit 6a547762 on 36 machines.

**Symptom.** 125 refusals took 2 to 4.3 s, against the promised 2 s. All came from two virtual machines that were losing 36% and 86% of their time to steal.

**Cause.** Not traced. A daemon that does not run cannot answer, and [N181](n181-pause-extends-deadline.md) lets a pause extend the deadline. Either could explain it.

**Tried.** No reproduction was run. A simulated pause would show N181, without proving that this is the same bug.

**Next.** Run a full block with the daemon in a cgroup that has a seventh of a processor. Compare each late refusal with the time for which the daemon was runnable.

**Test.** None.
