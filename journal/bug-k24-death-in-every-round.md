# K24: with a death in every round, no host retires (open)

**Found by** a model, in the runs of [recovery-under-churn.md](recovery-under-churn.md). In the simulator, with one death every 1.4 s in a site, the first host is still fenced after 33 s. All retire once the deaths pause for one round.

**Cause.** Host D*n* answers the poll under epoch *n*−1 and dies in epoch *n*. Its interval shares an end with that of D*n*+1, so all are linked, up to the active members.

**Attempts.** Without links at the ends of intervals, the model reaches a duplicate in 42,366 states. Without transitive links it does in 1,564,966.

**Why the chain is real.** D1 grants an address to D2 just after D2 has answered, and dies. D2 passes it to D3 just after D3 has answered the next poll, and dies, and so on. P6 and P22 require each grant to need only its two hosts. The voters get the same answers as without any grant, but a running host holds the address. So D1's ranges cannot be taken over.

**Options that were not built.**

- A host could refuse to pass on an address that it received under an earlier epoch, until a round has recorded it. That ends the chain, but freezes such addresses for the whole of an ordinary split, against P6 and P18.
- A second, short poll before each proposal would raise the necessary rate of deaths, but not end the case. It would also suspend slow hosts.

Expected failure: `TestHostRetiresAlthoughAnotherDiesInEveryRound`.
