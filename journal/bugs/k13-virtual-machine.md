# K13: a running virtual machine's released address is reused

The documents and the journal listed it as a limit. The address was released while a guest behind a tap interface still used it, and a container got it.

## Cause

The host's kernel does not show a guest's addresses.

## Fix

Before an address without a recorded namespace passes, the scan sends three ARP probes for it on each open tap interface of the host, and keeps it gated if a guest answers.

A model acting as a tester refuted the argument that a paused guest is undetectable: a tap's `tx_packets` rises only when its guest reads a probe. That counter does not say which address the guest has. Used alone, it would let one paused guest keep every later release gated, and drain the block. So each such tap gets a set of candidates that only shrinks: the addresses that were assigned when a scan first found it paused, without those that a scan finds on an interface or that another guest answers for. Candidates stay gated until the guest reads again or its tap closes. Scans also probe a sample of the allocated addresses, which removes those of running guests before their release.

Guests that use only IPv6, or are behind macvtap, a passed-through card or a tap in another namespace, are not probed. A monitor that reads and discards a paused guest's frames looks like a running guest without the address.

## Tests

`TestReleasedAddressOfAVirtualMachineStaysGatedWhileItAnswers`, `TestReleasedAddressOfAPausedVirtualMachineStaysGated`. `TestReleasedAddressOfAGuestWithItsTapInAnotherNamespaceStaysGated` is expected to fail.

## Cost

On a host with an open tap interface, such a scan takes 150 ms longer, as does each scan with a sample. If a guest stops before a sample has reached it during the pause of another, its address stays gated until that pause ends, and `check` reports it.

## Guests with only IPv6

In a cluster with an IPv6 prefix, the scan also sends a neighbor solicitation for each probed address's partner (`TestReleasedAddressOfAGuestWithOnlyIPv6StaysGated`). Its source is a fixed link-local address: the unspecified one would fail the duplicate address detection of a guest that is starting. That doubles the probes on a host with a tap.

## A tap in another namespace

An attempt also probed through each veth interface of the host whose other namespace has an open tap. It passed the expected failure, and was discarded for three reasons, measured with 250 namespaces on one core, three times each:

- Finding those taps takes a dump of links in every namespace, under the kernel's RTNL mutex. On a host without any tap, each scan with a probe took 22 to 33 ms instead of under 0.01 ms. A static restart waits for such a scan.
- One container with a tap, as with a VPN, raised that to 258 to 355 ms.
- A veth interface counts every probe as read. A tap that nobody read appeared as a running guest without the address, so a paused guest would still lose it.

A guest behind macvtap or a passed-through card was not tried. The host sees no frame of the latter.
