# N666: a late report of a departed host stayed a source

**Found by.** A model that ran the campaign, with seed 902413383. Later changes of timing hid it from that seed.

**Symptom.** A matchmaker ordered from a host that had left 126 s earlier. While it awaited that export it spared its own pinned address, the fleet's last, and refused the start.

**Cause.** The simulator delivered a report 6 s after its sender had left. A source is removed only at a change of the links or the member tables, and none followed.

**Fix.** A matchmaker ignores a report whose sender has neither a link nor an active row.

**Test.** `TestReportThatArrivesAfterItsSenderHasLeftIsNoSource`.

**Cost.** None.
