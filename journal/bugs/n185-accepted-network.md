# N185: no new host joins after --allow-routed

A model acting as a tester found it. The operator had accepted a network around the block. A new host on that network stayed `joining`.

## Cause

The fix of N86 inferred the acceptance from members' endpoints, which show only the peers' network.

## Fix

That part is undone. The cluster does not record `--allow-routed`, so a joiner has the same input whether or not the network was accepted. The refusal had no remedy, and stopped a correctly configured fleet from growing. [N86](n86-join-overlap.md) has since recorded it for new blocks.

## Tests

`TestHostJoinsOnANetworkThatTheOperatorHasAccepted`.

## Cost

That part of N86 is open for older blocks.
