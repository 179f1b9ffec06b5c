# N279: the migration guide's remedy for a forgotten `--import` failed

**Found by.** A model that acted as a tester of the fix of [K8](k8-second-init.md), on real daemons.

**Symptom.** After `reset` on every host, `init --import` was refused. The advice allowed deleting `KEY_FILE.cluster` only once all containers were gone, but those of a migration keep running.

**Cause.** The fix of K8 added that file, and the guide was not updated. `reset` must keep it, because a host that is reset alone must not found a second cluster.

**Fix.** The guide's step deletes the file, and the advice covers an import.

**Test.** `TestForgottenImportIsRepeatedAsTheRefusalAdvises`.

**Cost.** None.
