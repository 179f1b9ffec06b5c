# N648: a hub without a quorum kept its spokes from each other's addresses

**Found by.** A model that acted as a tester, on real daemons.

**Symptom.** Five of a hub's nine hosts had lost power. A small site that had used up its share refused every start, although another small site had a quorum and 400 free addresses.

**Cause.** A spoke orders from its hub. A matchmaker whose exports have stalled settled each order of another site empty, although a part from a third site needs no export of the hub.

**Fix.** That matchmaker now skips only the sources of its own site. It does not call the rest exhausted. A matchmaker that only cannot collect addresses, because its first scan fails, had the same effect; it now lets its donors export.

**Tests.** `TestSpokeGetsAnotherSpokesAddressesWhileTheirHubLacksAQuorum` and `TestSiteExportsWhileTheFirstScansOfAllItsMatchmakersFail`.

**Cost.** None. Such a hub still relays no last resort, so the other spoke's pinned addresses stay out of reach.
