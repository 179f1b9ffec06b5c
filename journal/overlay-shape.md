# The overlay's shape

## Problem

A host can afford about ten links. They must give a low diameter, move little under 100 joins and departures an hour, keep each side of any cut connected, and cross a healed cut within a second. Random peer sampling was rejected without being built: after a long split each side has only its own hosts in its views, and nobody is responsible for dialing a given absent member.

All figures are **simulated**, for 900 + 600 + 300 hosts with 80 ms round trips between sites, and are the worst of three random seeds (`BenchmarkGossip` at 50 grants a second, and `BenchmarkCut`).

## Shape and degree

| Shape | Degree | Hops from one host to the farthest of 900 | Convergence | Bytes per host and grant | Frames per host per s |
|---|---|---|---|---|---|
| 2 independent hash cycles | 4 | 8 | 2.14 s | 79 | 9.4 |
| **3 cycles** | **6** | **6** | **1.41 s** | **117** | **14.5** |
| 4 cycles | 8 | 5 | 1.32 s | 156 | 19.5 |
| 5 cycles | 10 | 4 | 1.06 s | 195 | 24.3 |
| One cycle with fingers at 1/8 and 1/64 (`b97e31e`, removed in `7716747`) | 6 | 8 | 1.69 s | 117 | 13.7 |
| 3 cycles, 2 links per site pair instead of 4 | 6 | 6 | 1.67 s | 117 | 14.1 |

Cost is linear in the degree and the gain flattens after 6. Degree 4 leaves too little of the 3 s for redialing, and only four neighbours as preferred donors. No graph of degree 6 reaches 900 hosts in fewer than 4 hops (the Moore bound).

## Cuts

One rule covers all cuts: on each cycle, link to the first member that answers, and keep redialing those before it. A gateway is whoever precedes a fixed point among the members that it can reach, so each side of a cut through a site gets its own gateways without an election.

| Cut | Side connected again, from the cut | Dials per second, whole fleet | Convergence after healing |
|---|---|---|---|
| The largest site | never disconnected | 285 | 1.33 s |
| A random half of all hosts | 2.4 s | 5,415 | 0.88 s |
| Two hosts of one site | 3.3 s | 1,056 | 1.38 s |
| Two hosts of two sites | 5.7 s | 1,064 | 1.27 s |

The lower bound for healing between sites is three round trips, 0.24 s: TCP, TLS and one exchange. These runs keep 20 grants a second going up to the heal, and the push throttle alone takes 1.26 s at that rate, so it, not redialing, sets the time. The whole protocol at 1,800 simulated hosts (`tools/simulate scale`) took 0.71 s, three times the bound. 140 real daemons without added delay took 0.08 to 0.37 s after a site split, a cut through a site and a one-way split.

**A miss.** A refusal counts as needless if a reachable host had space for 2 s, and two arbitrary hosts of 1,800 need up to 5.7 s to link. At least 1.5 s of it is failure detection. The rest is a search at 512 dials a second, which with a 1 s timeout holds 512 of the transport's 1,024 sockets. Meeting 2 s would take a dial to every host at the first suspicion, and an overloaded fleet is full of suspicions. For the same reason, slow handshakes alone never widen a search beyond three members: only failures do, quadratically, so a single dead successor costs one extra dial.

## The sweep

The table above precedes a shorter search for a host that has lost every link. `BenchmarkSearch` times two hosts of different sites from the failure of their last links; each figure is the worst of 30 pairs, simulated.

| Version | Search |
|---|---|
| 512 dials a second | 3.22 s |
| Only: the remote walks start and widen as soon as all links have failed | 3.21 s |
| Only: first dials ignore the rate, and give up their socket after 250 ms of silence | 2.27 s |
| That, and the remote walks widen at once but start as before | 1.80 s |
| **Both (chosen)** | **1.49 s** |

The estimate was 0.9 s, four batches of 512 dials. It left out the three steps of 250 ms in which a walk widens from 1 dial to 4 and 36. They stay: without them, a host that restarts while most of its fleet is down would start hundreds of handshakes. A sweep needs 18 silent members and no slow handshake, and dials each member once. With the sweep alone, the dial rates of `BenchmarkCut` were unchanged.

It is still a miss. With 1.5 s to detect the failure, a host without space can refuse needlessly for about 3 s after such a cut.

## Before init

Waiting hosts know only the seeds. A host accepts seven of them and redirects the rest to one of the seven, which builds a tree below each seed. A host that loses its parent starts again at the seed, so it cannot attach to its own subtree. 5,000 hosts are connected within 3 s of the seeds' start, at a degree of at most 10, ignoring the CPU time of handshakes (`TestWaitingHostsFormBoundedOverlay`).

## What failed

The first version used the seeds only on a host without links. Scenario tests found two gaps, fixed in `a7e8760`:

- If both sides of a split replaced every host that the other knew, they never reconnected. A host that cannot reach a site now visits the seeds too.
- A complete cluster that was restarted with another cluster's seeds never dialed them, and went on allocating from the same block without a message. A member now probes its seeds after each start.

## Congestion collapse

**Wrong guess.** We assumed that overload makes handshakes slow but rarely makes them fail, and the simulator, which has no CPU, could not contradict that. With 1,800 real daemons on 32 cores, links and handshakes timed out, every host took that for a cut and searched, and the search sustained the overload: 780,000 sockets and 18,000 dials a second.

The fix (`e639e3e`) separates the two cases by whether the peer's kernel accepted the connection. Only silent machines widen a search, each slow handshake halves its concurrency, and a relay without a route drops a reply instead of dialing. These went in together and were not measured separately. A similar run, with a less full block, then peaked at 144,000 sockets and settled near 55,000 sockets and 3,000 dials a second. **That machine still did not recover** from a deploy burst within five minutes. A profile showed about 10% in TLS and most of the rest in the Go scheduler, with 56 daemons per core.

## Real machines

1,800 daemons on 36 virtual machines of 4 cores, with 30, 55 and 80 ms between the sites, after the fix. Each row is one run, without allocation load; machine speeds vary by up to a factor of 2. Every machine made one grant during each 20 s split. Convergence is from the start of the heal command to the last change of any host's digest, polled about every 0.1 s.

| Event | Result |
|---|---|
| Three-way split between sites | converged in 0.9 s |
| A third of every site cut off | 1.6 s |
| One-way split | 2.4 s, of which the heal command took 1.8 s |
| 50 daemons pinned to each core, then stopped for 8 s and run for 0.4 s, four times | at most about 6 dials per host and second on the four sampled machines; dials had ceased about 20 s after the last stop, and all hosts served with one ring |
| 1,700 daemons replaced by a new cluster with another key, pinned likewise, while 100 of the old one keep running | all 1,700 serving when checked after 30 s; each old daemon kept dialing 17 times a second, at 4% of a core |
