# N131: `import` skipped a misaligned row

**Found by.** A model that acted as a tester, on the unchanged executables of a80d4a5.

**Symptom.** A row with tabs under a header that was aligned with spaces was skipped as having no address. The import succeeded, and the address was allocated again.

**Cause.** The row ended before the address column began, so all of it became the ID.

**Fix.** A line with a tab is split at white space, not at column positions. A row without an address fails if any cell but the node's contains one.

**Test.** `TestMisalignedRowIsImportedOrFails`.

**Cost.** None.
