# Workloads for 16,000 hosts

The target is 16,000 hosts on a /12 that is 80% to 92% full, at 2,000 starts a second plus bursts, with a mass join, depots and moving addresses. No preset had any of those, and the testbed could neither limit a link nor count frames.

| Question | Options | Choice |
|---|---|---|
| How large is a burst? | The older presets scale the 200 bursting hosts with the fleet. That is 889,000 starts, 85% of the block. | 196 hosts start 500 containers each, 9.3% of the block, so the fill stays within the target's range. |
| Do the joiners count toward the 16,000? | 14,400 founders, or 16,000 | 16,000 founders and 1,600 joiners, which is the stricter reading. |
| When is a joiner's first start? | At its launch, it is refused before the socket exists. After the fixed 5 s of the other presets, it cannot show a time under 5 s. | As soon as the driver sees it serve, as a scheduler would. The report times it from the launch. |
| Where are the stable addresses? | All scattered, which is two ranges each; or one CIDR, which hides their cost | Groups of 8 consecutive addresses. A move stays in its site four times in five. |
| How is a link thin? | `tc` on the loopback interface needs root and a class for each depot. | The existing proxy paces each depot's two directions by packet. It delays and never drops, so it shows no TCP collapse, and its buffers hide backpressure from the daemon. |
| Does the checker excuse a refusal whose only donor is in another depot? | It could, because the two have no direct path. | It does not: the target is that the data centres relay. |

`holdout` was run only through the generator's tests. Nobody has seen a daemon's figures on it, and it must stay so until the final measurement.

The traces of six older presets, compared at 60 hosts, are unchanged.

## Limits

- Depots need one machine, because the proxy identifies a caller by its source address, which the hosts of a machine share. A run of 16,000 daemons with depots needs an address for each daemon first.
- The simulator has no link rates, so `simulate-space` refuses a trace with depots.
- Generating `zones-faults` takes 34 s of one core for 1.7 million events, on every machine of a run.
