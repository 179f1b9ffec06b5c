# N682: an `--ip6` shared the dynamic allocation of another network's container

**Found by.** A model as tester, with real Docker, in 1 of 3 bursts of 12 starts. The attempt on [N647](n647-ip6-collides-with-own-ipv4.md) caused it.

**Symptom.** One container had the IPv4 address of an allocation, and another its IPv6 address. `check` reported a duplicate while both ran.

**Cause.** An `--ip6` could share the latest dynamic allocation of any network. On a network without IPv6, no later request ends that.

**Fix.** The change is undone.

**Test.** `TestIPv6AddressSharesNoDynamicAllocationOfAnotherNetwork`, which fails with it.

**Cost.** N647 was open again, until its second fix.
