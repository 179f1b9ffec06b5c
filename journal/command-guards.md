# Guards that do not take silence for consent

## Problem

Four commands were guarded by an audit poll, which ended after three attempts of 750 ms without a new answer. A host answered only after its namespace scan. On a host that was starting containers the scan took 2.3 s, so the guard skipped that host, and `reclaim --destroyed` reissued 4 of 10 live addresses. A scan that *failed* was worse: the host answered with an empty list. The guards lived in the daemon, so no simulated schedule had ever run one.

The same pattern was in three more places. `reserve` asked only the sites that owned its addresses, `unreserve` asked nobody if the local plan lacked the reservation, and `cluster-version raise` succeeded on a host that reached no peer.

## Telling a slow host from a dead one

| Option | Verdict |
|---|---|
| A longer timeout | Not built. Every `reclaim` has a dead host, so each would wait the whole timeout, and a slower scan would still be skipped. |
| A preliminary "still scanning" answer | Not built. A daemon of cc51cfe never sends it, and as the requester would take it for the final answer. A mixed fleet needs the next option anyway. |
| A survey that needs no scan, then an inspection of the hosts that answered | Chosen. It needs no new message, and daemons of cc51cfe answer both. It costs one more flood. |

The two queries first ran in sequence, so that the inspection could not end before the survey had found a host that no member table lists.

One simulated run of 1,800 hosts in three sites, with scans that take no time, gave these virtual durations. No live host was listed as unchecked.

| Command | Every host answers | Two hosts are dead |
|---|---|---|
| `check` | 1.9 s | 4.9 s |
| `block add` | 2.3 s | 5.3 s |
| `reclaim --destroyed`, until the host is retired | | 8.8 s |

On real daemons, a host was then destroyed between the two queries, and `block add` waited 20 s for its scan while a full fleet refused starts. These are the virtual durations of `block add` among 1,800 simulated hosts, one run each (`BenchmarkFleet` in `protocol/membership`):

| Design | Every host answers | One is suspended | One stops during its scan |
|---|---|---|---|
| Survey, inspect, and survey the slow hosts again (commit 4d4c75b) | 2.3 s | 5.3 s | 5.3 s |
| One query, which repeats the survey's question as a probe beside the scan (chosen) | 1.3 s | 4.3 s | 5.5 s |

An unlisted host that answers the probe becomes a target of that query, which removes the reason for the sequence. `check` uses the same query. Of the 4.3 s, 3 s are the wait that defines silence. A shorter wait for suspended hosts would save about 2 s (calculated). It was not built, because those are the hosts most likely to be running but slow.

Two details were found by reading the old responder:

- It reports a failed scan only in the first pass of `check`. Below cluster version 3, the inspection therefore also asks for that pass's bitmaps.
- Requests that waited for a scan shared one limit of 64 with all others. A hung scan filled it, after which the host dropped surveys too, and looked dead. They now have separate limits, and a repeated request takes no second slot. A daemon of cc51cfe still goes silent after about five refused commands, and is then listed as not checked.

A first test made scans fail by leaving the daemon no descriptors. In 3 of 8 runs a daemon then did not answer at all. A host whose storage has failed sends no frame, so it is silent, and listed as not checked. The test now injects an error into the scan's system call.

A guard on a cut-off host saw only silence, and the change was then retried for 15 s. A heal in that time let it through with no host checked. The survey must now include a majority of the deciding site's voters.

Liveness polls share the retry loop, but keep their message kind: their answers must bring the sender's epochs, and audits must work while rings differ.

## Plan changes in a split

Refusing every change while any site is cut off would keep a full block from growing for hours. So the change is made, and only the exit status waits for every site. A wrong guess: a split always fails the command. A site of one host has borrowed voters, most of which are on the other side, so there it succeeds, and the change does survive.

## Overlaps

The first design refused any interface network that overlaps a block. That refuses three documented setups: a bridge that is prepared with the new gateway, a migration, and a host that rejoins beside its old routes and addresses. So findings have an order, and each caller tolerates a prefix of it.

`docker0` with the block `172.17.0.0/16` looks exactly like a prepared bridge. Only its name tells them apart, hence a list of five default bridges. Another bridge that has exactly a block's gateway and prefix length is not detected.

A joiner used to be refused in the handshake, where it knows only its `--cidr`. The advice to `reserve` its network therefore could not work. It now links, receives the plan, and postpones its admission instead.

## Tests on wall time

The tests that replay a trace on real daemons applied the checker's 2 s limit for refusals, which a loaded machine can miss. They now pass `--allow-slow-refusals`; a refusal that is needless, or a request that times out, still fails them. The limit is asserted on injected clocks: for every request of every simulated schedule, and under `testing/synctest` for the daemon's real event loop, request driver and store.
