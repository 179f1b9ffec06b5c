# N705: a container gets another address after a reboot, because its host defers the former one (open)

**Found by.** A model that compared the README's promise of durability with the manual's page on CNI, which excused a host that defers addresses. It was then measured on real daemons. Commit 6a547762 has it too.

**Symptom.** One host of 12 rebooted with ten containers. The table counts those with another address afterwards, in one run each.

| Reboot | DEL at the shutdown | DEL after the boot | Replaced without a DEL |
|---|---|---|---|
| Clean stop, down for 1 to 15 s | 0 | 0 | 0 |
| Clean stop, no downtime | 10 | Not run | Not run |
| Power cut, down for 5 or 15 s | | 0 | Not run |
| Power cut, down for 2 s | | 10 | 10 |
| Clean stop with another host, which stays down | 10 | 10 | 10 |

So a quick reboot of one host is harmless once a round has noticed it. Two hosts that reboot together are enough, because the first to return finds the other suspended.

**Cause.** The host [defers](../../docs/internals/identity.md#deferred-addresses) every address on its disk, which may be a snapshot that lacks a grant. It gave a container its former address only if it had no undeferred one, and replacements arrive within milliseconds.

**First attempt, undone.** Commit 685f0922 gave an address that was still allocated at the boot to its container despite the deferral, because a repeated ADD gets it too. The last two columns fell to 0. But a kubelet never repeats its ADD, so its hosts had been protected, and a restored snapshot now duplicated such an address ([N713](n713-snapshot-returns-a-granted-address.md)).

**Second attempt.** Exempting every former address ends the bug, and duplicates an address. A snapshot has the release, the host then grants the address to a peer that falls silent, and the restored host returns it to the container. The disk and the witnesses are those of an ordinary reboot, so the host cannot tell the two apart. `TestImageDoesNotReturnAReleasedAddressThatItHasGranted` and `TestCloneDoesNotReturnTheAddressOfItsOriginalsContainer` both failed.

**Rejected.** Waiting for the end of the deferral takes at least 10 s, or as long as the other host is down. A start has 2 s.

**Not tried.** A log entry could mark the addresses that were released just before a clean stop. A host would grant those only after a later change of its own has spread, which would expose the snapshot. That needs a new hold, a new entry and a model, and delays grants and drains.

**Tests.** The two tests `TestDeferringHostReturnsAnAddress...` are the expected failures. The mutation `deferral-exempts-former-addresses` guards the rule. No model has the deferral, and the campaign's containers do not return after a boot.
