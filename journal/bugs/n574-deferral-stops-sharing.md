# N574: after a site's power failure, one host in repair stops all sharing in advance

**Found by.** A model that acted as a tester, on real daemons.

**Symptom.** Six hosts of a site of seven boot, and one stays off. New hosts and small sites get no addresses ahead of demand, and refuse starts in the next split while the block is 85% free.

**Cause.** Each rebooted host defers all its addresses until the silent host answers, and only an urgent order takes a deferred address.

**Still open.** No fix has been built. Offering deferred addresses as spare ones would end their deferral: the recipient would use them first, although the silent host may hold a grant of them that a restored disk lacks. That trades a refusal for a duplicate. So the deferral must travel with the address. The ring could mark it [as it does a pin](../pins.md), but the recipient also needs the donor's blockers, to know when the deferral ends. It must also count such addresses towards its reserve, or it orders replacements without end.

**Test.** `TestJoinerGetsAReserveWhileOneHostOfARebootedSiteStaysDown` is the expected failure.
