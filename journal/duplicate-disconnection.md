# Disconnecting a duplicate

False evidence cannot be prevented, and it is the likeliest cause of a real duplicate. The alarm of [conflict-alarms.md](conflict-alarms.md) named both containers, but both kept sending from one address until an operator acted. The goal: once two live holders are proven, exactly one loses its interface, and no move or lagging ring does that.

## Which container loses

| Option | Verdict |
|---|---|
| The newer container | It needs comparable clocks. It also keeps the container to which no route leads. |
| Both | It stops the silent failure, and doubles the outage. |
| The one whose host does not own the address | Chosen. Remote traffic already goes to the owner, and both hosts can read the choice from the ring. |

## What counts as proof

The first idea was to act on the existing reply, "a container of mine holds it". That reply shows only an allocation. `model/duplicates` gives a counterexample without each of four rules:

| Rule | Without it |
|---|---|
| Only the ring's owner sends a proof. | Two hosts that both lost the address disconnect each other. |
| The owner's container is connected. | A leaked allocation ends the only running container. It also keeps a host whose container is disconnected from proving anything after the address has passed to it. |
| The receiver's ring has the proof's version. | Ownership passes there and back while two proofs are in transit, and both lose. |
| The proof answers the latest claim of the same allocation. | A late proof hits a later container. |

With all four, 85,473 states have no violation. The proof is a second reply to the existing claim, in a new key, so it needs no message kind, timer or cluster version. A daemon of 4c224661 ignores it and sends none, which leaves the alarm alone.

## How the interface goes

| Option | Verdict |
|---|---|
| Delete it | The scan then finds no user, collection releases the allocation, and the alarm ends: a silent outage. |
| Set only the host's end down | It misses macvlan and ipvlan. |
| Set only the container's end down | The host keeps its /32 route, so its other containers cannot reach the remaining holder. |
| Set both down | Chosen. The claim repeats every 10 s, so a container that sets its end up again is disconnected again. |

Nothing sets it up again if the other container ends first: the kernel has dropped routes and IPv6 addresses that only the CNI plugin knows. So the alarm lasts until the release. It is in memory; after a restart of the daemon the next proof restores it, but not if the other container has ended too.

## What stays silent

- A copy of a machine with its memory has its original's incarnation, and no claim crosses between them. A random number in each answer to a poll would show two processes only if both answers arrived, but a peer keeps one link for each node. It was not built.
- Two clusters refuse each other's links, so they raise an alarm without containers.

## Cost

None without a duplicate. With one, both hosts scan their namespaces every 10 s.

## A mistake

The first version required the reply's time to equal the time at which the claims were recorded. Every simulation passed, because virtual time stands still within an event. With real daemons and Podman no proof ever matched.

## N437: a container with only an IPv6 address stayed connected

A model acting as a tester found it. The search for the duplicate's interface listed only IPv4 addresses, so a container of a network with `"ipFamilies": ["IPv6"]` never counted as connected. It now looks for the allocation's address in each family (`TestDuplicateWithOnlyAnIPv6AddressLosesItsInterface`).
