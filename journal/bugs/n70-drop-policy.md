# N70: `status` misses a dropping policy

A model acting as a tester found it. A forward chain of the family `ip` with another name than `FORWARD` dropped all traffic without a notice.

## Cause

Only the family `inet` was listed, to save time beside kube-proxy.

## Fix

All chains are listed.

## Tests

`TestDroppingPolicyOfAnyChainIsReportedWithItsRemedy`.

## Cost

A longer update beside thousands of chains. The spacing of updates still bounds their share of a processor.
