# N451: small sites that become hubs must reach each other

**Status.** Open. `TestDepotsComeToRestAfterTheirHubHasShrunk` is the expected failure.

**Trigger.** The division into [hubs and spokes](../hubs-and-spokes.md) follows the member counts alone. If the largest site shrinks to under three times a depot, that depot becomes a hub, and the other depots expect to reach it.

**Result.** The hosts treat the missing path as a cut, and retry forever. With the depots' restrictions kept to the end, 20 of the campaign's first 463 schedules failed. In 19 the idle cluster still sent frames after 30 minutes. In one, two sites had borrowed each other's hosts as voters, and decided 263 and 441 epochs in 29 minutes. None broke a safety property. The campaign therefore connects its depots in that state.

**A fix** needs a division that does not follow the sizes alone: for example, a site that has been a spoke stays one until it has over 16 members. That is replicated state, which the member tables do not have.
