# Confirming a boot on evidence instead of a timer

**Problem.** A host that boots fast waits up to 5 s, so that the record of its last grant reaches its witnesses. Among 16,000 daemons records took up to 13 s, and the simulator then gives a duplicate ([N462](bugs/n462-image-confirmed-while-waves-are-late.md)). The aim was a rule that replaces the timer. It may not refuse a reachable recipient, stop a cut-off host from serving, or slow a reboot in a mass failure.

## Options

`model/identity/lastgrant.pml` has one grant, three keepers and messages of any delay.

| Rule | Result in the model |
|---|---|
| A witness counts once it has a wave that began after the boot. | **Duplicate.** That wave need not have the record, because the recipient's push to the root may be the late part. |
| The host hears most of its keepers. | **Duplicate.** The count may have reached none. |
| Most keepers store the count before the grant leaves. | **Duplicate,** if the third keeper is the witness. |
| Both majorities | No duplicate in 15,960 states. **Two failed keepers block the grant, and the boot.** |
| Both majorities and the wave, while hosts join | **Duplicate.** Joiners replace the keepers that have the count. |

So the only safe rule fails in the two situations in which the waves were late: a mass failure and a mass join. A wave that echoes through the whole tree would have the record, but takes as long as the slowest host, and must give up on a silent one. It was not modelled.

## The prototype

Commit 57cb9b2b holds each grant until some keepers have acknowledged its count, and commit dac0e654 removes that again. It has only the donor's half of the rule.

A first version held only the reply. That is unsafe, because gossip brings the record to the recipient anyway. So the donor must sync its count, wait for the keepers, and then write and sync the record: a round trip and a second fsync for every grant.

Simulated, `tools/simulate-space -preset mass-failure -hosts 225`, seeds 1 to 3:

| Acknowledgements | Starved | Slowest start | Frames per host and second |
|---|---|---|---|
| None | 3.3%, 3.4%, 3.4% | 175 ms | 13.7 to 14.7 |
| One | 4.3%, 2.9%, 4.6% | 131 ms | 14.7 to 15.4 |
| Two | 2.9%, 3.2%, 4.7% | 178 ms | 14.6 to 15.6 |
| Three | 3.1%, 3.1%, 3.9% | 343 ms | 16.0 to 16.4 |

No start was refused. The guess that this preset would show a large cost was wrong: three seeds do not separate the starved shares. But with even one acknowledgement, a donor whose keepers have just lost power refuses a claim of a running, reachable host. Without the rule that claim takes under 10 ms (`TestDonorGrantsAtOnceAfterItsKeepersHaveLostPower`). The prototype was not run on real daemons, whose overload would also delay the keepers.

## Why no rule meets all conditions

1. A donor whose other peers are dead must grant within 2 s. It cannot tell them from slow peers, so only the recipient may know of a grant that is in use.
2. A rebooted host must serve although any one host is dead. It cannot tell that host from a slow recipient.

## Choice

The timers stay, and N462 is a known issue. A longer wait would refuse more starts after ordinary boots, and is still only a timer.

Acknowledgements with a timeout would narrow the window: a duplicate would then need keepers that are silent or replaced, and not merely a power loss between two frames. That adds a timer and deletes none, and puts a second fsync into every refill. It needs a measurement on real daemons first.

N462 was later fixed without a proof of the image's age: the host [avoids the addresses in doubt](bugs/n462-image-confirmed-while-waves-are-late.md).
