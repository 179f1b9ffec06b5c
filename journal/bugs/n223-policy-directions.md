# N223: status misses a dropping policy, and reports harmless rules

A model acting as a tester found it. `iifname != "uplink" accept` dropped inbound connections without a notice, and `meta mark set 1` caused one.

## Cause

The samples of N190's fix were all outbound, through an interface with no real name. An unknown statement counted as a failed condition.

## Fix

Route lookups for 16 addresses of each IPv4 block name the uplinks. The samples cover TCP and UDP in both directions of each uplink. Statements that set a value or update a set are skipped, and `fib ... exists` is true.

[N190](n190-false-policy-notice.md) describes the evaluation. Beside a bridge, it also covers a veth interface if a container's route uses one (`TestPolicyThatDropsRoutedContainersBesideABridgeCausesAProblem`). That costs one dump of the routes per update of the firewall, on a host whose policy accepts only the bridge.

## Tests

`TestDroppingPolicyIsEvaluatedInBothDirectionsOfTheUplink`, `TestExpressionThatRestrictsNoContainerCausesNoNotice`, `TestStatusReportsAPolicyThatDropsOnlyInboundConnections`.

## Cost

16 route lookups per block in each update of the routes. If none leads to a gateway, only outbound connections are evaluated.
