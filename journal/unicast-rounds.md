# Membership without floods

## Problem

In a mass failure of 900 daemons, quorum writes, notices, `resume` and repeated polls were 52 frames per host and second. Nearly all were floods that a timeout had caused, and each made the next timeout likelier. The coordinator also received one answer per member, spread over 0.3 ms × members.

## Decisions

**A repeat changes the voter, and adds two paths.** A write or a notice goes to one voter, which relays it. A repeat goes to the next voter, directly and through a neighbor and a voter of another site. Such a relay may now dial. Retries are cheap, so their back-off ends at 3 s instead of 20 s. That made `resume`, the stalled flags and the suppression of joiners' floods unnecessary, and they are deleted.

**A poll is an echo wave.** These options were considered; only the last was built.

| Option | Why not |
|---|---|
| Keep the site flood, and repeat by unicast | One answer per member and hop, and a spread that grows with the site |
| A fixed tree over the member table | One handshake per member in each round |
| The gossip tree | It is broken exactly when a round is needed |
| An echo over all links of the site | Chosen: about two frames per link, and no timer in a healthy site |

A relay that stops loses its subtree's answers, and a sample of direct polls cannot replace hundreds. So if over 16 hosts are silent, any sampled host that runs starts a second wave. Only a host that runs can thus cause more work.

**Only the reply waits for a vote's sync.** A vote raised the log's barrier, which holds every frame of the host. With 350 ms syncs and a round during a burst, 11 of 60 seeds refused starts. The wrong guess was that exports waited for the round: the test has one site and no export. Orders did. Answers, acceptances and acknowledgements now wait in their own queue, and 0 of the 60 seeds refused. After the redesign of refill, 11 of 400 seeds refused with a round, and 13 without one, so what remains has another cause. The coordinator still raises the barrier for the epoch that it decides.

**Joins share a round** for up to 2 s, because a joiner serves after its quorum write. Rounds for a suspension or evidence are not delayed: a longer time between polls would link more of the dead ([K24](bugs/k24-death-in-every-round.md)).

**Borrowed voters come from the hubs**, selected by a hash of the site's name. The cost is that a fleet with one hub puts both borrowed voters there.

**Many domains.** A round's messages name only the epochs of their sender's site and votes. No safety rule needs the others: a receiver drops a message whose header is not its newest epoch, and closures and the plan are in the link's preamble. An epoch of another domain makes a voter read neither the ring nor the fleet's tables. One voter of each site floods the reports about all unreachable sites together.

**A relay combines acknowledgements.** A donor receives 3 messages for a write instead of 21.

## Results

All simulated, one run each. The trace has 1,800 hosts, of which 5% are destroyed and 5% pause for 10 s. It compares commit 683167ad, which has the first two decisions, with its parent, over 40 s:

| | Floods | Unicast and echo |
|---|---|---|
| Frames per host and second, all kinds | 8.08 | 5.63 |
| Bytes per host and second | 2,158 | 836 |
| Epochs | 16 | 16 |
| Stored quorum writes | 1,890 | 273 |
| Reports of an unreachable member | 3 | 265 |
| Direct dials | 687 | 2,008 |

Hosts no longer see each other's reports, so more of them dial a voter. The other decisions were not timed by themselves.

`BenchmarkFleet`, in a site of 900 among 1,800 hosts: a round takes 30 ms and 15 frames per member, the spread of its epoch to the fleet included. With 500 joins a minute in that site, of which 5% die after their first address, the time from start to that address has a 99th percentile of 0.49 s. It was 2.67 s while every joiner with joining neighbors waited.

## What failed

- **Joiners without suppression** all wrote to three founders, and then all linked to one matchmaker: 274 links. Hosts with only joining neighbors now wait for the poll first. That delay of up to 3 s then set the 99th percentile of steady joins, so it applies only while a domain is small or grows fast.
- **A relayed message ignored the hold of an unconfirmed host.** `HeldNetwork` lacked `SendThroughRelay`, which only claims had used. Found by reading, before any test.
- **One unsynced request was not enough.** A host with a failed disk could lose it with the link's hello, and was fenced on false evidence once the timing had changed. The round now repeats it, and the hello no longer waits for the log.
- **The evidence against an abandoned identity waited 15 to 30 s**, to avoid floods, and once missed the limit of 30 s. It now waits 4 to 8 s.
- **Split probes became the next storm.** Every host that failed to dial one remote member, such as a matchmaker, dialed all 21 voters of that site, three times and through relays. The flood that had announced each probe had also suppressed the others. 1,800 real daemons made 46,000 to 107,000 direct dials in `mass-failure`; counters by message kind in the simulator found the sender. A host now probes only if it has no link into that domain, asks two voters in each attempt, and uses a relay only after a failed dial. So does a mere request for a round. Simulated, `mass-failure` with 400 hosts at 0.8% of a core, one run: direct dials 18,351 → 2,252, messages through relays 22,312 → 306. At 2% of a core, dials went from 4,117 to 2,007.
- **So did the poll of a site without voters.** Among 500 overloaded real daemons, every host whose voters were slow polled all members: 35 of 62 frames per host and second. That poll now needs four unanswered requests and a failed dial to every voter, and only about 16 members of a site try it. A split report that no flood confirms now goes to the next voter, instead of being flooded by its sender. The result was not measured on real daemons.

## Not done

- An epoch still copies the table's pointers, and an answer reads the table once to find suspended members. Neither sorts or hashes it. A voter hashes the fleet's machine IDs after each epoch of its own domain.
- Nothing was measured with 303 domains. A [site of 5,000 hosts](large-site.md) was simulated later.
- A site without any running voter still probes its members with a flood of that site.
- The two kinds of answer remain, as do the three kinds of probe: they differ in what must precede them, and commit 4c224661 sends them. They share their code.
