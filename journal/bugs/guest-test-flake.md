# The test of a virtual machine's released address fails under load

CI found it once: `TestReleasedAddressOfAVirtualMachineStaysGatedWhileItAnswers` got `not_ready` instead of "in use".

## Cause

The test assumed that the scan ends within one request's deadline. If it does not, `not_ready` is the documented answer. The guest was also a goroutine, which had to be scheduled within the 150 ms of the ARP probes.

## Fix

The test repeats the request until it gets "in use", and fails if any attempt succeeds. The kernel now answers the probes, from a namespace to which `tc` redirects the tap's frames.
