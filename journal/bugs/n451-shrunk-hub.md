# N451: small sites that become hubs must reach each other

**Found by.** The campaign. A model read the traces.

**Trigger.** The division into [hubs and spokes](../hubs-and-spokes.md) follows the member counts alone. If the largest site shrinks to under three times a depot, that depot becomes a hub, and the other depots expect to reach it.

**Result.** The hosts treat the missing path as a cut, and retry forever. With the depots' restrictions kept to the end, 20 of the campaign's first 463 schedules failed. In 19 the idle cluster still sent frames after 30 minutes. In one, two sites had borrowed each other's hosts as voters, and decided 263 and 441 epochs in 29 minutes. None broke a safety property. The campaign therefore connected its depots in that state.

**Fix.** An epoch records its site's highest member count once the table is smaller, in an extension, and each later domain of the site inherits it. A site of at most 16 members stays a spoke while its own peak is at most a third of the highest peak. So only its own growth, or the end of the hub, makes it a hub.

**Rejected.** "A site that has been a spoke stays one until it has over 16 members." Every site that joins starts with one host, so three equal data centres of 9 would keep one hub for good.

**Tests.** `TestDepotsComeToRestAfterTheirHubHasShrunk` and `TestSmallSitesStaySpokesWhileTheirHubsShrink`. The campaign now connects its depots only if one has grown beyond the manual's limit, or the hub has no serving host.

**Cost.** A few bytes in an epoch. A former data centre that keeps one host stays the hub of the small sites until that host leaves. A daemon of commit 6a547762 relays the extension, but divides the sites as before.
