# N144: a peer's restart let the hook reclaim a host with a full disk

**Found by.** A model that acted as a tester, and had written none of the code.

**Symptom.** A mistaken report about a connected host with a full disk was ignored, until its peers restarted. All its 20 addresses were then reissued.

**Cause.** Only the hook's caller checked for a failed disk, from announcements that it held in memory.

**Fix.** The round that would fence a host checks for itself. It asks each target over a connection that waits for no log, and drops the evidence against one that answers or has announced a failure. That covers every source of evidence.

**Test.** `TestRoundFencesNoHostWhoseDiskHasFailed`.

**Cost.** One dial for each declared host in a round, up to 512. It runs during the poll, so it adds no delay.
