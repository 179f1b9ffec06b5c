# K13: a running virtual machine's released address is reused

The documents and the journal listed it as a limit. The address was released while a guest behind a tap interface still used it, and a container got it.

## Cause

The host's kernel does not show a guest's addresses.

## Fix

Before an address without a recorded namespace passes, the scan sends three ARP probes for it on each open tap interface of the host, and keeps it gated if a guest answers.

A guest that is paused, or uses only IPv6, remains. A fix for the paused guest is left to try: a model acting as a tester showed that a tap's `tx_packets` rises only when its guest reads a probe. That counter does not say which address the guest has. Used alone, it would let one paused guest keep every address gated that the host releases without a namespace, and so refuse other guests' restarts. The host would first have to learn each allocation's tap while its guest still answers. Guests behind macvtap, a passed-through card or a tap in another namespace are not probed.

## Tests

`TestReleasedAddressOfAVirtualMachineStaysGatedWhileItAnswers`. `TestReleasedAddressOfAPausedVirtualMachineStaysGated` is expected to fail.

## Cost

On a host with an open tap interface, such a scan takes 150 ms longer.
