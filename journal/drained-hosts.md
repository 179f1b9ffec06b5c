# Making a drain known

Four bugs had one cause: a drain was a flag in the memory of one host's refill protocol ([N531](bugs/n531-drained-hosts-keep-their-votes.md), [N532](bugs/n532-fragments-return-to-a-drained-host.md), [N533](bugs/n533-drain-exports-space.md), [N534](bugs/n534-address-change-ends-drain.md)). It is now in the host's log, in its answers to polls, and in its domain's epochs. The options were compared by reasoning, and only the chosen ones were built.

## Publishing it

| Option | Result |
|---|---|
| A field or state of the member's row | Commit 6a547762 rejects an unknown key in a row, so nothing would work below cluster version 6. |
| A flood, as for endpoints | A host that misses it, or joins later, does not know. |
| `IsLeaving` in the answer, and a list of nodes in an extension of the epoch (chosen) | An older coordinator obeys `IsLeaving` for votes and takeovers, and passes the list on unchanged. The list needs no cluster version, but [the votes do](bugs/n685-old-daemon-counts-only-voters.md). |

A host cannot request rounds until the list is right, because an older coordinator never corrects it. It requests them until the epoch after the first poll that it has answered with the new state. So no vote depends on the list. A rebooted host uses it to [count its witnesses](bugs/n671-drains-leave-too-few-witnesses.md).

## When the command may return

"The host is no voter" is not enough. It may have answered a poll just before the drain, and that round may still select it. So the command also waits for the successor of the last epoch under which the host had answered. A host that has not answered under the newest epoch, and does not vote, needs no quorum to be drained.

## Too few hosts remain

| Case | Options |
|---|---|
| Two voters remain | A drained third voter would tolerate one more failure, and the majority would still be two. But two borrowed voters of different domains could each see the other as undrained, and both return. So at first no drained host padded the set, which was [N668](bugs/n668-drain-ends-failure-tolerance.md). The epoch now names the one that does. |
| Every host is drained, as when Karpenter taints all nodes before it starts their replacements | The rule of `leave` keeps one voter, whose termination would end the cluster. Making all drained hosts voters would include those whose commands have succeeded. So the current voters stay, and their commands fail until a host joins. |
| Every host of one site is drained | The site borrows three voters, so all its hosts can be terminated. Its free addresses stay, because a drain exports nothing. |

A first version replaced the voters of a fully drained cluster only when an undrained host appeared that was no voter. So if a borrowed voter canceled its drain, the others kept their votes. The campaign found that in 4 of 16,000 schedules that all had drains.

## The history

The three holders of a segment could all be drained, so a batch took records with it. From cluster version 6 the holders are the undrained hosts, as far as the site has three. `TestSegmentsOutliveDrainedHostsThatAreTerminatedTogether` allows a minute for the copies. The command does not wait for them, as `leave` does: a drained host still records events, and an autoscaler waits for nothing.

## Who may cancel it

The chart's agent used to remember whether it had drained its daemon, and both forgot at a restart. A saved drain needs a saved requester: otherwise a taint that goes while no agent runs leaves the node drained, or the agent cancels an operator's drain. The agent also waits for its first read of the Node, so that a restart does not cancel the drain of a tainted node.
