# N128: `gc --list` freed a live imported sandbox

A model acting as a tester found it. The list truthfully named all IDs of `allocate`.

**Cause.** The list also covered imported allocations.

**Fix.** It covers only those of `allocate` and the API, as documented.

**Test.** `TestListOfAPIAllocationsCoversNoImport`.

**Cost.** None.
