# N153: a new container gets an old subnet's broadcast address

A model acting as a tester found it. After a migration, imported containers could not exchange traffic with the holder of the last address of their old subnet.

## Cause

Nothing protected that address.

## Fix

The scan reports the broadcast address of each protected address of a container. The gate claims it and keeps it unused, without a finding, until the last such container has gone. An allocation by `import` was rejected, because an operator would have to release it.

## Tests

`TestBroadcastAddressOfAnImportedContainerStaysUnused`.

## Cost

One address per old subnet, while it has containers.
