# K24: with a death in every round, no space returns

**Status.** Fixed for the space. The rows of the dead stay, fenced and without addresses, until one round finds no new death.

**Found by** a model, in the runs of [recovery-under-churn.md](../recovery-under-churn.md). In the simulator, with one death every 1.4 s in a site, the first host still owned its ranges after 33 s.

**Cause.** Host D*n* answers the poll under epoch *n*−1 and dies in epoch *n*. Its interval shares an end with that of D*n*+1, so all are linked, up to the active members.

**Why the chain is real.** D1 grants an address to D2 just after D2 has answered, and dies. D2 passes it to D3 just after D3 has answered the next poll, and dies, and so on. A grant needs only its two hosts. The voters get the same answers as without any grant, but a running host holds the address.

## Options

| Option | Result |
|---|---|
| No links at the ends of intervals; no transitive links | The model reaches a duplicate in 42,366 and in 1,564,966 states. |
| A host passes on no address that it received under an earlier epoch, until a round has recorded it | Not built. It freezes such addresses for a whole split. Limiting it to epochs that suspend a member needs a durable mark on each address. |
| A second, short poll before each proposal | Not built. It raises the necessary rate of deaths, but does not end the case. |
| Seal the fenced member's ranges, so that no host adopts a grant of them | Chosen |

The earlier attempts restricted the donor, which cannot know where an address came from. The coordinator knows which addresses matter, so the epoch lists them, and the recipient refuses. A legitimate grant of such an address exists only inside a hidden chain, so the rule costs ordinary transfers nothing. [The protocol](../../docs/internals/membership.md#seals) has the rules.

**The owner cannot retire with its ranges.** An export to it may surface later. A retired owner's range is taken over without a check, although that address was never sealed and may still be passing along the chain.

## Checks

- Four model configurations, `seal*`, have no violation. `seal` has one without each of the three rules. With two members the takeover under a seal was unreachable, because the owner retires first; those configurations now let no member retire. One with first admissions and re-admissions together exceeded 2 GB, and was split.
- `TestSpaceReturnsAlthoughAHostDiesInEveryRound` requires the space, and keeps the expected failure for the retirement. `seal_test.go` passes an address along the deaths, and three mutations give a duplicate there.
- Only 3 of 2,500 random schedules seal anything, so the campaign adds little here.

**Cost.** A delta repeats all sealed spans, at most 4,096, when any changes.
