# N632: the renewal of an `--aux-address` ended if the address's owner was silent

**Found by.** A model that tested the fix of [N342](n342-interrupted-unreserve.md) on real daemons and a real dockerd.

**Symptom.** A cut-off host accepted a reserved `--aux-address` while the majority ran `unreserve`. The address's owner was stopped for 25 s around the heal. The address stayed unreserved, and a container got it.

**Cause.** The renewal repeated its request for a plan revision, but tried each reservation once.

**Fix.** It repeats each reservation every 5 s, until that succeeds or is refused because a container has the address or a static reservation covers it (`docker/unconfirmed.go`). So it also outlasts a second loss of the voters. It logs the first failure and a refusal.

**Test.** `TestRenewalOfAnAuxiliaryAddressOutlastsASilentOwner`.

**Cost.** One lookup per such address every 5 s while its owner is silent. The address is still unreserved until the renewal, as N342 describes.
