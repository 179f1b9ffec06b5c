# Pulls that fetched known records

## Problem

In `mass-failure`, 1,800 daemons on one machine pulled 36 million records, of which half were new. On 36 machines, with 30 to 80 ms between the sites, they pulled 281 million for 48 million new ones, and changed their parents 22 times each.

A temporary log line per pull, in the run on one machine, showed who pulled:

| The peer was | Millions of records | New |
|---|---|---|
| The parent | 23.0 | 15.6 |
| A child | 7.6 | 1.1 |
| On a link that had left the tree again | 3.2 | 0.6 |
| Any other | 2.2 | 1.0 |

Of the pulls with over 500 records, 86% ended without a checkpoint that covered them. Such a host answered the next pull with all of those records, and its own answers could name no wave either, so the state spread. Only a receipt's round trip to the root ended it, and each pull on the way delayed that. It had four sources:

1. A pull named the wave of the peer's summary, which was often seconds old by its turn.
2. A checkpoint followed one chain of entries. A second pull started another chain, and so uncovered the first pull's records.
3. A pull added the peer's uncovered spans to the history even where it changed nothing. A host that was up to date thereby inherited them, and pushed them to the root again.
4. The host stored no checkpoint of the waves that it had skipped, so a peer that was behind shared only an old one.

The first guess was the root's backlog. Its log showed 8 partial waves, and no backlog after 12 s.

## Changes

A checkpoint now holds the set of history indexes that its wave covers. Sets unite, so a wave inherits from its base, a repeated checkpoint keeps what was known, and an answer omits what *any* offered wave covers. The chains are gone.

**Simulated**: 240 hosts in three sites with 0.4% of a core each, 1,000 grants a second, and 22% of the hosts paused, stopped or destroyed for 10 s. Three seeds; each row adds to the one above. The runs are chaotic, so a difference of a fifth on one seed means little. The code before the first row ran only with 0.2% of a core, where it pulled 3.7 to 4.8 records per new one and converged in 36 to 50 s.

| | Records pulled per new one | Comparisons by hash | Convergence after the load, s |
|---|---|---|---|
| Sets of indexes; the first page selects the wave, and the last has its lineage | 4.3; 2.7; 5.2 | 157; 2; 385 | 30; 11; 49 |
| Only the records that change are uncovered | 2.5; 2.0; 3.8 | 120; 2; 133 | 27; 4.8; 19 |
| The wave with the fewest uncovered spans; no pull on a link that has left the tree; a catch-up before any hashes | 2.2; 1.75; 2.9 | 9; 1; 0 | 24; 5.0; 21 |

The first row gained nothing by itself: with 0.2% of a core, two of its three seeds did not converge in 60 s. It stored a wave after nearly every pull, and so made the third source worse. The three changes of the last row were not measured separately.

The comparisons were a timeout that added work: a subtree that waited behind a slow ancestor saw no change for 10 s, and compared hashes on its lazy links.

With 30 hosts and no limit on processor time, the ratio fell from under 4.2 to 1.04 after a split, and from 1.7 to 1.07 after a pause of a tenth.

## Changes of a parent

Each costs a pull in both directions. While the ring changes, a host now keeps a working parent until its own position has been constant for 10 s. The same simulation, eight seeds:

| | Changes of a parent | Millions of records pulled | Convergence, s |
|---|---|---|---|
| Before | 168 to 1,326; mean 648 | 0.69 to 5.8; mean 2.70 | 1.3 to 24; mean 9.3 |
| **Keep a working parent** | 141 to 1,245; mean 508 | 0.59 to 6.0; mean 2.48 | 1.1 to 18; mean 6.6 |

Convergence improved on every seed. Most of the remaining changes are forced: a host whose parent moves over two levels down leaves it, and may be a root for a moment. Following a working parent for six levels instead of two gained nothing on two seeds.

A wave without a base, which a new root with a backlog starts, now names the previous wave as its ancestor. That was not measured by itself.

**Not reproduced.** The simulator had at most 6 changes of a parent per host, also with 900 hosts and a failed root. The cause of the 22 on real machines is not known. Notices that wait behind large frames for longer than the 1.5 s of the stretch limit are a guess.

## Waves during an upgrade

Below cluster version 5 every link pushed and every pull compared hashes, even once all daemons were upgraded. A run of `release-check` whose upgrade was late stayed at version 4, and never recovered; [a fault of the testbed](upgrade-under-load.md) delayed such upgrades. Only the log entries need the version, so two daemons that support waves now use them at any version, and keep their checkpoints in memory. In an upgraded fleet each host is sent each record once. Links to older daemons are as costly as before.

## Limits of earlier tests that did not return

These figures are of that time. Faster waves have since [brought most limits back](review-of-changed-tests.md#fourth-review).

| Test | Earlier limit | Measured | Reason |
|---|---|---|---|
| `TestLoadedFleetConvergesSoonAfterAnyHeal` | 1 s | 1.3 to 3.5 s | Under load a wave leaves once a second, after 250 ms per hop to the root. Waves that follow each pull at once would add frames during a mass failure; they were not built. |
| `TestTwoHostsConvergeWithinOneWaveOfHealing` | 1 s | 0.91 to 1.011 s | One wave and one hop |
| `TestRestartedHostPullsLittleFromABusyRing` | 1 s and 400 records, without a wait | Up to 1.005 s and 540 records | The last wave is due, and its records are uncovered. |
| `TestPausedHostsDelayRecordsOnlyUntilTheirLinksFail` | 3 s | Not measured again | It needs a timeout of the parent, which adds pulls under overload. |
| `TestFrequentCausalMessagesOnDirectLinkPullOnlyTheRecordsInFlight` | 1 pull | 20 pulls, of 30 records in all | A replay would send all 1,000 records to save those round trips. |
