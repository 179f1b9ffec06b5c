# N625: fragments kept moving beside a slow host or link

**Found by.** The simulator, in 100,000 random schedules from seed 820000000 on commit adff3f96. A model read the trace.

**Symptom.** In seed 820093615, one host's syncs take 2.5 s, and the round trip to its site 0.5 s. Two addresses changed their owners every 5 s until the schedule's end.

**Cause.** Defragmentation relied on each return removing a range or a CIDR. Two cases break that, and neither involves the presence checks.

1. **Returns cross.** One host returns a whole range to its neighbor, which returns that range's sibling in the same round. They swap two addresses. The rounds of an idle fleet fall together within 0.5 s, so the swap repeats whenever a return takes longer.
2. **A return is truncated.** An export without recent evidence of a quorum starts with a sixteenth of the free addresses. On a slow disk it stalls, which drops the rest. The recipient returns that part to the owner of its sibling.

**Fix.** Until its containers change, a host makes the same return once, or twice to a lower node. The same means with the same span, recipient and count of owned addresses. The difference lets the higher of two neighbors make the last return alone, which removes the fragment.

**Failed attempts.**

- A repeated return was postponed in half of the rounds. That ended the crossing returns, but the seed then showed the second case.
- The limit counted only the span. Returns also cross inside a site, and `TestIdleRingShrinksAndComesToRest` was left with a fragment whose neighbors had changed since.

The table has the time of the last return after one address has crossed sites: the median and the maximum of 100 simulated seeds, observed for 300 s.

| Round trip | Before | Postponed at random | Limited |
|---|---|---|---|
| 100 ms | 5 s, 41 s | 5 s, 29 s | 5 s, 34 s |
| 600 ms | 298 s, 300 s | 35 s, 73 s | 50 s, 52 s |
| 2 s | 212 s, 300 s | 45 s, 135 s | 47 s, 77 s |

**Cost.** A fragment that has come back can stay until the host's containers or addresses change. No message changes.

**Test.** `TestCrossingReturnsEnd` and `TestTruncatedReturnsEnd` fail without the fix. The seed passes.
