# N25: `unreserve` frees a sandbox's gated address

A model acting as a tester found it. A released address of a running sandbox was allocated again after its static reservation ended.

## Cause

`SetPlan` replaced the gate's entry, and with it the recorded namespace.

## Fix

`SetPlan` leaves existing entries alone.

## Tests

`TestUnreservedAddressKeepsItsRelease`.

## Cost

None.
