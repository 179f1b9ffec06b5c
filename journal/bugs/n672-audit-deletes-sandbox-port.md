# N672: the audit of `portmap` deleted a running sandbox's port

**Found by.** A model acting as a tester of the last fix of N39, which caused it.

**Symptom.** A host lost its state. Within 10 s its daemon removed the mapping of a container whose address is on no kernel interface, as under gVisor.

**Cause.** The audit took an address that its scan had not found for one whose container is gone, although the scan listed a sandbox.

**Fix.** Like `reclaim`, the audit concludes nothing from a scan with a sandbox or a guest that no allocation records.

**Test.** `TestAuditSparesMappingsOnlyBesideASandboxWithoutAnAllocation`.

**Cost.** On such a host, a restored mapping to an unallocated address stays until a CNI container there gets that address, or it is released there.
