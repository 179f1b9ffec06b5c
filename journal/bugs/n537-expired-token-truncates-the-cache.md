# N537: an expired continue token truncates the reporter's cache

**Found by.** A model as tester, who compared commit 6a547762 with client-go's pager.

**Symptom.** After a 410 on the second page of 600 machines, the reporter cached only the first 500, and never reported the others.

**Cause.** After a 410, the pager requests the whole list without a limit, and ignores the continue token of that reply. `newSummaryInformer` replaced that limit with 500.

**Fix.** The list function reads all pages itself, so the informer gets either a complete list or an error, after which it starts again. Passing the pager's limit on would also have been correct, but would hold all complete objects in memory at once.

**Test.** `TestCacheHasEveryPageAfterAnExpiredContinueToken`.
