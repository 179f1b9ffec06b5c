# N489: the ID of the connectivity check was open to callers

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** `ringlet allocate ringlet-connectivity-check` succeeded, and the next start of the daemon released that allocation. A connectivity check would also have given its address to the temporary container.

**Cause.** The check's container had an ID that any caller could name, and the daemon releases that ID at each start.

**Fix.** The ID now has no-break spaces, which `api.ValidateID` refuses, so no request, import or CNI call can name it.

**Rejected.** Refusing the old ID would break the promise that only the CNI form is special. A new `container.Kind` would protect the allocation at a restart, but the check would still collide with it.

**Test.** `TestNoCallerSharesTheIDOfTheTemporaryContainer`.

**Cost.** If a daemon of 6a547762 is killed during a check and next starts as this release, that one allocation stays until `ringlet release`.
