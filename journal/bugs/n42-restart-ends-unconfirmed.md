# N42: a restart turned unconfirmed into serving

**Found by.** A model that acted as a tester, and had written none of the code.

**Symptom.** With `last-alive` in the future, a restored host was `unconfirmed`. Once the clock had passed that time, a restart made it allocate duplicates.

**Cause.** Each start measured the downtime again.

**Fix.** A start that finds a long or negative downtime creates `long-downtime` in the data directory, which stays until the host allocates. Keeping the phase in the runtime directory was rejected, because a reboot would end it.

**Test.** `TestUnknownDowntimeStaysLongUntilAConfirmation`.

**Cost.** One empty file. Correcting the clock no longer replaces `confirm-state`.
