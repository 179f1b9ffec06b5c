# N419: probes of a closed domain's member never ended

**Found by.** The campaign, on seed 685124599 at commit aba4f08. It is a regression from the fix of [N341](n341-renamed-before-init.md), and was not run on real daemons.

**Symptom.** Two hosts of an idle cluster probed a destroyed host every 16 s, without end. No request was affected.

**Cause.** Probes are repeated while their target is active in its domain's first epoch. That domain had been lost before its first round, and a recovery had closed it, so that epoch stayed its newest.

**Fix.** A probe is not repeated once the domain is closed.

**Test.** `TestProbesEndWhenADomainIsClosedInItsFirstEpoch`, and that seed.

**Cost.** None.
