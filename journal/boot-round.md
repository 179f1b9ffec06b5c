# Confirming a boot: why there is no boot round

**Problem.** Witnesses confirm a rebooted host unless one of them knows more than its disk. Only the recipient may know of the last transfer ([N393](bugs/n393-restore-outruns-gossip.md)), and only voters of the last export ([K32](bugs/k32-forgotten-export.md)). The aim was a rule that a model proves without timers. It must refuse no start from a host's own space that commit 4c224661 serves, and suit sites of thousands of hosts.

## The boot round

The host's previous boot is reclaimed like a dead member, and the host inherits from it:

1. A first round records the boot's random token, its own epoch, and the previous boot's interval.
2. No host adopts a grant that the previous boot wrote.
3. The next round takes the host's ranges over for the same host, once every linked member has answered.
4. That epoch and its checkpoint confirm the host.

An earlier model with grants alone found no duplicate. Commit 840366b7 adds the rule to `model/protocol`, and commit 961330d7 removes it again. One member boots once, from an image of any earlier moment.

| Configuration | Result | States |
|---|---|---|
| Grants | No duplicate | 459,266 |
| Exports | No duplicate, with a new clause | 46,465 |
| Grants and a joiner | No duplicate | 925,018 |
| Grants and re-admission | Incomplete: none found in 12 GB, with a new clause | 57,542,578 |
| Grants and inbound exports | **Duplicate** | 177,405 |

Each of seven clauses has a control that reaches a duplicate. Two of the clauses were missing from the rule:

- The host's answers must bring its pending exports. Otherwise the takeover returns their addresses to it, and an export completes later. That needs no old disk.
- The previous boot's interval must include the polled epoch, under which it may have been admitted again.

**The duplicate.** Another domain exports an address to the host, which adopts it, grants it on, and loses power. The image has neither record, and nor has the checkpoint, because a foreign donor answers no poll. So nothing is taken over. After its confirmation the image receives the export again and adopts it. The grant then reaches its recipient, which refuses it by clause 2 and pools it. A round gives it to a third host. A reclaim is safe there only because its target never adopts again. A repair must let no host grant an imported address before a round has seen it, which delays refills between sites by a round, or must name the recipient's boot in every export. Neither was tried, and closures were not modelled, because the rule also fails the other conditions:

- Without a quorum it confirms nobody. Today running peers confirm a host after any downtime, also in a cluster of two. So the witnesses must stay as a fallback, and nothing could be deleted.
- A start waits 1.2 s for a confirmation. A poll alone spreads its answers over 1.2 s in a site of 4,000, and waits as long for a silent member. There the fallback would decide nearly every boot.
- After a site's power failure every range of the site is rewritten, and every host of the fleet merges those records.

No rule can close N393 under those conditions. A recipient that is slow looks like one that is dead, and a start may not wait for a dead host. So it is an [assumption](../docs/safety.md#assumptions), and the choice is how long to wait.

## The wait

Simulated: a donor loses power just after a grant, every message with its count is dropped, and an image without the grant boots with an uptime of 0.

| Rule for a machine that has been up for under 10 s | Images that served | Starts |
|---|---|---|
| Confirm at a former neighbor's answer (4c224661) | 64 of 100, with 24 hosts | Served at once |
| Wait for 10 s of uptime (585562a9) | 0 of 32 | Refused for up to 9 s, also after a power failure |
| **Wait until 1 s after the daemon's start, and for a former neighbor** | 0 of 200 with 24 hosts, 0 of 40 with 225 | Served within 1 s |

Half of the last row's runs had a downtime of 1 s, and half none. A second probably suffices because the new process ends the old links, so the tree routes around them at once. The wait counts from the daemon's start and not from the first witness, so that no request outlasts its own timeout.

### Slow waves

Waves raised the time for a record to spread from 0.5 s to 3.5 s under load, and the window grew with it. Simulated as above with 40 hosts, no image of 24 served in an idle fleet. At 50 transfers a second the 19th gave a duplicate. With the counts delivered, none of 24 did.

A witness now says whether its ring is busy, and the host then waits for an uptime of 5 s. No image of 40 served, with 60 hosts in one or two sites. The rule costs no frame. It refuses starts only if the daemon starts within about 4 s of the kernel, in a busy fleet.

| Rejected, and not built | Why |
|---|---|
| The recipient passes each grant to the donor's keepers. | Three dials for each grant |
| It does so only if the donor's confirmation is late. | Overload would then cause dials. |
| The host floods its boot, and recipients answer. | A site's power failure would cause a flood for each host. |

**Considered, and not built.**

- One poll after the boot, in which each host reports the donor's count. It helps only in small sites, whose gossip is fast anyway.
- A keeper acknowledges the count before the grant leaves. That needs no timer, and costs a constant. But it adds a round trip to every refill, across a thin link for a site of one host.
- A round publishes the stored export of a silent author only once that author is fenced. That would end K32 without counts, but changes step 3 of the [safety argument](../docs/internals/safety.md). It was [built later](withheld-exports.md).
