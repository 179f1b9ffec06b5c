# N106: the shipped fence hook stopped at 16 MiB

**Found by.** A model that acted as a tester, and had written none of the code.

**Symptom.** After about 14 months of departures, the hook refused its list and nothing was reclaimed.

**Cause.** It read the whole list into memory, behind a size limit.

**Fix.** It streams the list, and keeps only the entries that it was asked about.

**Test.** `TestListHasNoSizeLimit`.

**Cost.** None. A line may have at most 64 KiB.
