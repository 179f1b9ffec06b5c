# N26: a repeated ADD gets the address of a container that is starting

A model acting as a tester found it. An interface plugin was paused after IPAM had answered. A repetition from another namespace got the same address.

## Cause

The repetition was refused only if a scan found the address, which was not configured yet.

## Fix

It is refused while the recorded namespace exists, unless a scan has found the address since the latest request and it has gone since. A timeout was rejected, since a pause has no limit. It is also refused while a request of the ID for another namespace is running, which has recorded nothing yet. A request that a release has superseded does not count; at first it did, which refused the ID for a second after a killed ADD and its DEL.

## Tests

`TestRepeatedAddIsRefusedWhileTheFirstIsStarting`, `TestOtherNamespaceIsRefusedWhileARequestOfTheIDRuns`, `TestReleaseLetsTheIDMoveWhileItsEarlierRequestRuns`.

## Cost

A runtime that moves an ID while the old namespace lives, before any scan has seen the address, must send that namespace's DEL first, as the CNI specification requires.
