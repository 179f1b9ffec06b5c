# N126: a list entry matched another machine's ID

**Found by.** A model that acted as a tester, and had written none of the code.

**Symptom.** Listing `東京-07` reclaimed the cut-off host `大阪-07`.

**Cause.** The hook replaced every character that a ConfigMap key cannot hold, in both the entry and the ID. The check for shared IDs compared them unchanged.

**Fix.** An entry is no longer rewritten, and only ASCII characters of an ID are. The check for shared IDs uses the same function, so two members that one entry can match are both exempt from the hook.

**Test.** `TestListEntryMatchesNoOtherMachine` and `TestMachineIDsThatOneListEntryMatchesAreShared`.

**Cost.** Hosts whose IDs differ only in letter case or ASCII punctuation need `ringlet reclaim`.
