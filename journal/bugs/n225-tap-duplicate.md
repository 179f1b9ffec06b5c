# N225: check passes when a tap and a veth container have one address

A model acting as a tester found it.

## Cause

The scan took every tap with the address of another interface for pasta's copy.

## Fix

pasta keeps running in the namespace whose address it has copied. So a tap is now a copy of a container's address only if a process in that container's namespace has `/dev/net/tun` open. That was checked against pasta itself. If a process is unreadable, the tap still counts as a copy.

A tap with an address of the host's own namespace remains a copy. There, pasta and a switch in user space both hold the tap, and the kernel shows the same for both.

## Tests

`TestScanReportsOneAddressOnATapAndAVethInterface`. Two older tests modelled pasta without a process, and now start one. `TestScanReportsOneAddressOnATapAndAnInterfaceOfTheHost` is expected to fail.

## Cost

While a tap has a container's address, each scan makes one `statx` per process of the host, and up to 4,096 per process of that container. A process with a larger table of descriptors counts as having the tap open ([N271](n271-pasta-many-ports.md)).
