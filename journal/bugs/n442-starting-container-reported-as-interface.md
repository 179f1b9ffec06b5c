# N442: a refusal named an interface that did not exist

**Found by.** A model that reran the bug scripts, under load. Commit 4c224661 has it too.

**Symptom.** A Docker container was collected before any scan had found it. For 30 s, a request for its address was refused because it "is on an interface of this host", and `ringlet check` reported nothing.

**Cause.** Such an address counts as configured, because its runtime may still be starting the container. The error did not tell that presumption from a scan's finding.

**Fix.** The error names the container that may be starting. The code stays `address_in_use`, because that container may indeed use the address. A request on another host still names "an interface without an allocation".

**Test.** `TestRefusalNamesTheContainerThatMayBeStarting`.
