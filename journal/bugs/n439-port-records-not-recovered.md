# N439: published ports did not return after the loss of the runtime directory

**Cause.** The daemon restores [port mappings](../port-mappings.md) from records in the runtime directory. It recreated a deleted directory without them, so the next reload of the firewall removed the ports until their containers restarted. A record that a full directory had refused was never written either.

**Fix.** Each repair writes an absent or empty record again from the comments of the kernel's rules, if its addresses are allocated to its pair. The record's uptime is derived from its position in the chain, so the later of two containers still has their shared port. The current time would reverse that order.

**The race.** A plugin removes its record, changes the rules and writes the new record, without a lock. A repair in between could save the previous mappings, and then restore them for ever. So the repair lists the rules again after it has written, and removes a record that differs. The plugin always ends by replacing or removing the record. Whichever acts last leaves a correct record or none.

**What remains.** If the record and the rules are both lost within one repair interval, 5 s at most, or while no daemon runs, nothing holds the mappings.

**Tests.** `TestPublishedPortsReturnInOrderAfterTheLossOfTheRuntimeDirectory`, `TestRecoveredRecordsKeepThePrecedenceOfBothFamilies` and `TestRecordOfRulesThatWereDeletedAfterTheListingHasNoMappings`.

**Expected failure.** `TestPublishedPortReturnsAfterTheLossOfItsRecordAndItsRules` shows what remains.
