# Pins travel in the ring

## Problem

A pin was a fact of one allocator's log, and ended with every change of owner ([N510](bugs/n510-transfer-drops-pin.md)). It also never expired ([N247](bugs/n247-unreserve-keeps-pins.md)), and a timeout was enough to end it ([N511](bugs/n511-timeout-takes-pin.md)).

## Options for the transfer

| Option | Result |
|---|---|
| Put the pins into the grant message, like the reuse delays | Not built. Gossip can overtake or replace that message, and a takeover has none. |
| List the pins in a handover's proposal, and let each candidate log them | Not built. It needs no new version, but covers only `drain` and `leave`. |
| Keep pinned addresses on a drained host | Not built. It covers only `drain`, and the container could not start elsewhere between that host's end and its reclaim. |
| Send each host's pins to its neighbors, which flood them once it is fenced | Not built. The flood races with the takeover, and a lost site takes most neighbors with it. |
| Mark the record | Built. A record is the one thing that every transfer delivers durably. |

The mark is the highest bit of the word that holds the author's epoch, in both encodings, the hash and the packed entry. So an unmarked record has the bytes and the hash that it had, and a ring entry keeps its 28 bytes. `planWrites` divides every write at the allocator's pins, so grants, exports, rewrites and coalescing share one rule. A host's own marks are written by its next coalescing round, and not on the start path.

The mark makes a host rewrite a single range of its own. The protocol's model has such a write only across two ranges. A copy that also permits it on one address passed `coalescing` (3,245,999 states), `generations` and `local-generations` without a violation.

The first version let the claimant of a static address write the mark itself. That second record superseded the grants of a restored donor, and failed four tests of `protocol/verification`. Now the owner marks the grant. In one of those tests a restored donor also repeats a lost grant, without the pin. Two records that differ only in the mark are therefore no conflict, and the marked one wins.

## Options for the expiry

Ending the pin after some hours would make the address ready, and packing would give it to one of the next starts. A database that is stopped over a weekend would lose its address in an empty block. So an expired pin only stops making starts wait: its address stays the host's last choice, and the host still orders space as if it lacked it.

## Cost

- It needs cluster version 6. Until the raise, a transfer drops the pin as before.
- A static address inside a host's own range adds up to two ranges to the ring, and one gossiped record. Routes do not change, because they follow owners. A marked record is up to 5 bytes longer.
- A host that is destroyed before its next coalescing round, a few seconds after the static request, has published no mark.
- The lifetime is loop time, so each restart or transfer begins it again.
