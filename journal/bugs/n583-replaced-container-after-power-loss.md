# N583: `podman run --replace` got another address after a power loss

**Found by.** A model that acted as a tester, on 6a547762 with Podman 4.3.1.

**Symptom.** A container that is started as Quadlet starts it got another address, and the old allocation stayed for an hour.

**Cause.** Podman sends no DEL, and an ADD with a new ID. The name was compared only with released allocations.

**Fix.** An ordinary request also takes the [vacant address](../former-addresses.md#the-missing-rule) of a CNI allocation with its name, and releases that allocation under the same lock and sync. It takes none if two allocations have that name. Docker is excluded: its release names only the address, so a late one would end the new allocation.

**Tests.** `TestReturningContainerNeedsNoSecondScan` and `TestReturningContainerDoesNotGetAnAddressThatMayBeInUse`.

**Cost.** One map entry per allocation of an earlier boot. If the request then fails, the old allocation stays released, and the preference remains ([N571](n571-failed-start-after-boot.md)).
