# A proof of life outweighs a boot's timeouts

**Problem.** A rebooted host concluded from 5 s without a witness that it was cut off, and from 1 s that no second witness would come. But a handshake and a comparison take about 12 s at the supported round trip of 2 s ([N479](bugs/n479-slow-link-snapshot.md)), and a peer that refuses the host never answers at all ([N478](bugs/n478-refused-snapshot.md)). In both cases the host had seen that a peer was running.

**Rule.** No timeout of the verification expires while a peer that has proved to run has not answered. Every such timeout goes through `Verifier.hasTimedOut`, and lasts at least two measured round trips. The link table supplies the proofs: an accepted connection, an open link, a refusal, or a connection that failed after its machine had accepted it.

Applied without exception, one paused host would keep a site of three from ever regaining its quorum. So witnesses outweigh a peer that cannot answer:

| The host has | It waits for a peer that is connecting | refusing | stalled |
|---|---|---|---|
| No witness, or too few | Yes | Yes | Yes |
| Most voters, all rebooted | Yes | Yes | No |
| A confirmed witness | Yes | No | No |

## Options

| Option | Result |
|---|---|
| Longer timeouts | Not built. No length covers a refusal, and every cut-off reboot would pay. |
| Restart the timeout at each sign of progress | Not built. A paused peer shows one sign in 7 s, so the 5 s would still expire. |
| Count only the host's own refusals | Failed. Of two restored hosts in a cluster of three, one never dials the third. It confirmed itself, and then the other. A witness now reports that it is refused. That is not forwarded, or one host with a wrong key would block a whole site after a power failure. So a larger restored majority can still confirm itself, as in [K3](bugs/k3-outdated-peers.md). |
| Give a peer up at its first failed connection | Failed. A daemon cancels its handshakes when a pause ends, so the image was confirmed just as its only keeper returned. A first early failure now leaves 1 s for the redial. |
| Count only open links and failed ones | Failed for 4 of 60 seeds at a round trip of 2 s: the image served between a link that was closed on purpose and the next. The last such peer now counts for 1 s and two round trips. Only one redial in four had the long timeout, so the first acceptance took up to 4.5 s; now each has it until the first link. No image of 2,000 then served. |
| Count the host's dial to its own seed entry | Failed. With a full disk it looked like a stalled peer. |
| Wait for a linked peer's answer without a limit of its own | Failed two scenarios that drop a voter's messages. That wait ends 5 s after its replica has arrived. |

A connection that is accepted and closed at once is no proof, because a proxy without a backend does that.

## Costs

Simulated time from the daemon's start to the first address, three seeds each.

| Boot | Commit 6a547762 | Now |
|---|---|---|
| 60 hosts, down for a minute | 3.2 ms | 3.2 ms |
| The same after a long downtime ([K3](bugs/k3-outdated-peers.md)) | 3.2 ms, 5 dials | 4.8 ms, 24 dials |
| The same without downtime or uptime ([N462](bugs/n462-image-confirmed-while-waves-are-late.md)) | 1.001 s | 1.001 to 1.002 s |
| 60 hosts after a power failure | 1.002 s, 668 dials | 1.002 s, 668 dials |
| 3 hosts, of which one is paused | 1.0 s | 1.0, 7.0 and 8.0 s |
| One host behind a round trip of 2 s (one seed) | 5 s, unconfirmed | 12.0 s, confirmed |

A host whose only peers in reach are paused, have failed disks or refuse it now serves nothing until one answers or is gone, or an operator runs `confirm-state`. A refusal [outlasts the peer's silence](bugs/n610-refusal-forgotten.md), and can [block a small site's recovery](bugs/n606-another-key-blocks-recovery.md).

`model/identity/boot.pml` has the rule as `await_live_peer`, for one peer. It does not model the exceptions in the table.
