# N130: an API allocation with `"configured": true` was collected

A model acting as a tester found it. Its container had been stopped for an hour.

**Cause.** The daemon took that field for an import.

**Fix.** `ringlet import` sends the new field `imported`.

**Test.** `TestOnlyAnImportMakesAnAPIAllocationCollectable`.

**Cost.** Such an allocation of an earlier release is stored as an import, and must be made again.
