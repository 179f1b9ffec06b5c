# N462: a restored image is confirmed while waves are late (open)

**Found by.** A model that read the [histories of 16,000 daemons](../record-spread-at-16000-hosts.md#the-wait-after-a-fast-boot), in which records took up to 13 s. It was then reproduced in the simulator. No real run has shown it. It is what remains of [N393](n393-restore-outruns-gossip.md).

**Symptom.** `a-5` grants an address to `a-39`, and loses power. An image from just before the grant boots, is confirmed, and allocates that address too. No link is cut, and no other host fails.

**Cause.** All of these must hold:

1. The image is restored to the same disk, without `ringlet reset`. It has every change that a witness knows of.
2. The grant reaches its recipient, but the change count that follows it reaches no witness, directly or through a neighbor.
3. The grant's record has reached no witness at the confirmation. The host waits for it until 1 s after the daemon's start, or until an uptime of 5 s in a busy fleet. A witness without a wave for 8 s reports an idle ring, which removes the wait for 5 s.

Simulated, with 40 hosts and no downtime. Each host takes the given time for a push or a wave.

| Delay per hop | The donor's counts | Duplicates in 20 seeds | Served after |
|---|---|---|---|
| None | Dropped | 0 | |
| 1 s | Dropped | 5 | 5 s |
| 3 s or 15 s | Dropped | 17 | 5 s |
| 15 s, since 13 s before the grant | Dropped | 17 | 1 s |
| 3 s or 15 s | Delivered | 0 | |

**Why it is open.** Each rule that ends it makes a donor or a rebooted host wait for hosts that may be dead. See [the options](../late-waves.md).

**Tests.** `TestImageThatLacksATransferAllocatesNoDuplicateWhileWavesAreLate` is expected to fail. `TestCountOfATransferExposesAnImageWhileWavesAreLate` is its control.
