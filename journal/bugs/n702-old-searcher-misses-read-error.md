# N702: a search on 6a547762 was complete beside an unreadable history

**Found by.** A model that acted as a tester, on real daemons in a rolling upgrade.

**Symptom.** `history web-0` on a host of commit 6a547762 found nothing and exited with 0, while web-0 ran on an upgraded host whose disk had failed.

**Cause.** The fix of [N603](n603-failed-disk-makes-every-search-incomplete.md) moved read errors into a new field of the answer, which that commit ignores.

**Fix.** A request says that its sender reads the new field. The answer to any other request also sets the old flag.

**Cost.** Two bytes per request.

**Test.** `TestUnreadableStoreMakesTheSearchOfAnOlderDaemonPartial`.
