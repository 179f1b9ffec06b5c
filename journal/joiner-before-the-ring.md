# A joiner serves before it has the ring

**Problem.** Among 16,000 hosts, a joiner's first address took [0.77 s at the median](where-the-time-went.md). The limit is 0.057 s, and the target 0.12 s. A model did this work.

**Result.** With the state of 16,000 hosts on one machine, the median fell from between 463 and 696 ms to between 102 and 133 ms. Two of three runs meet the target. No figure here is from 16,000 daemons.

## Method

`BenchmarkJoinLargeFleet` in `test/cluster` gives 22 real founders generated member tables of 8 sites with 2,000 hosts each, and a ring of 98,000 records. The round trip is 2 ms, and the data is on a disk. One daemon joins every 1 to 2 s, and is asked for an address as soon as its socket answers. All daemons and the proxy share 4 cores of a virtual machine whose other cores were overloaded, so single runs of one build differ by up to a third. There are no other starts, so the ring is almost constant.

The first version listed the generated hosts of the joiner's site as suspended. Every daemon then searched for them, and the old join took 1.3 s. They are now fenced.

| Alternating runs of 15 joins | 6a547762 | 03490b03 |
|---|---|---|
| Launch to first address: median, ms | 672, 696, 463 | **133, 105, 102** |
| The same, slowest | 977, 795, 1,084 | 254, 141, 551 |
| The joiner's processor time in its first 1 to 3 s, ms | 662, 657, 415 | 468, 354, 382 |
| Its peak memory, MB | 38, 37, 38 | 41, 38, 39 |

The builds also differ by other changes, of which datagrams shorten the admission. We did not trace the join of 551 ms.

## Where the time went

One traced joiner of each build, in ms:

| Step | Before | After |
|---|---|---|
| From the start of the process until it dials: the data directory, with 7 syncs, and the first scan | 23 | 22 |
| Dial a seed, and then the member that it names | 27 | 22 |
| Member tables: the supplier encodes them, the joiner decodes and logs them | 68 | 12 |
| The ring, in 24 pages | 429 | Later |
| The rest of the random delay, which is up to 500 ms | 55 | 0 |
| Admission | 53 | 24 |
| Order and grant | 11 | 19 |

We had expected the ring alone to matter. But without it, the random delay would have cost 250 ms at the median, and the other sites' tables were over half of the target.

## Design

[A new host](../docs/internals/gossip.md#a-new-host) of a large site fetches its own site's tables, joins at once, and fetches the rest after its first grant. The `protocol` model already started its joiner with an empty ring, so the argument for uniqueness [did not change](../docs/internals/safety.md#a-joiner-without-the-ring). The work was in everything that concludes something from a record's absence.

| Change | Its own gain |
|---|---|
| The site's tables first, no random delay, and the ring afterwards (1676ba56) | Real daemons, one run each: 675 to 127 ms. Simulated, 256 hosts with a small ring: 58 to 42 ms. |
| The redirect names the joiner's voter, which it dials beside its supplier. | Simulated: 42 to 38 ms. On real daemons it was within the noise. |
| The joiner dials its matchmakers during the admission. | None for a request that is already waiting, whose order probes other hosts instead. For an idle joiner it starts that dial one admission earlier; we did not time that. |
| Peers pull nothing from a partial host until it has finished. | The most queries that one of 9 joiners received fell from 49 to 26. One run each. |
| The log takes tables and pages in the encoding in which they arrived. | The tables' encoding took 3 ms before the first address. With the pages, the joiner's processor time fell from 576 to 444 ms, in one run each. |

`simulate-space -preset zones -hosts 700 -sites 2 -delay 1.2ms`, one seed, with and without these rules: the median fell from 144 to 38 ms. Frames per host and second went from 7.5 to 7.3, and CIDRs per host from 8.8 to 8.4. In `zones-faults` on a fifth of a core, before datagrams, it fell only from 182 to 141 ms; 4 identities were abandoned instead of 2, and the joiners and members pulled 11% more records.

## What went wrong first

- **A partial host could confirm an old disk.** It answered no witness request, but a pull from the restored host ended its partial state, and it then witnessed the ring that it had just fetched there. A confirmed partial host now needs a confirmed source. The model `partial-replica` needs each of the rules.
- **That rule stalled a rebooted fleet for over 30 s.** Each neighbor of the partial host waited for its answer, and it waited for their confirmation. A partial peer now counts as stalled, which delays no host that has other witnesses.
- **A joiner could already synchronize another joiner** before it had the ring itself. The deferral would have widened that window, so a partial host's summaries synchronize nobody.

## Costs

- The ring arrives later by the admission and the first grant, and by at most 250 ms.
- A joiner's routes and masquerading rules still wait for the ring, so its first container can start about 0.5 s before them. Other hosts have always routed to it only from its first round, up to 2 s after its admission.
- For that time, `check`, `leave`, `reclaim` and the other commands that ask the fleet tell the operator to retry, and a static request waits for its owner's record.
- Sites of under 256 members, and clusters below version 6, still fetch the ring first. A depot's link would carry the admission behind the pages.

## Not built

| Option | Reason |
|---|---|
| Order space during the admission, by export | It saves about 10 ms, costs a second quorum write for each join, and strands the space whenever an identity is abandoned. |
| Redirect joiners to voters, which saves a dial | Supplying a ring takes about 0.2 s of an event loop. In a burst of joins, the voters would do that while they should admit. |
| A hand-written encoding of the tables | It would still transfer and sync 1.4 MB before the admission, instead of 0.19 MB. |
| Derive the partial state from gaps in the ring, without a mark | A first epoch's records cover the whole block. |

## What remains

The median is about twice the limit. Half of it is the launch and two dials in a row, each with a TLS handshake. A seed in a distant site adds three of its round trips. A join that meets a new epoch, or a message that needs another site's table, fetches all tables first.
