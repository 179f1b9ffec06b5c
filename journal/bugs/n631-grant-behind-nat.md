# N631: behind NAT, some claims waited for their retry

**Found by.** A tester (a model), on real daemons, in the unreleased [datagrams](../datagrams.md).

**Symptom.** From a depot behind NAT, at a round trip of 30 ms, 3 or 4 of 24 claims took 540 to 660 ms instead of about 110 ms.

**Cause.** The owner handled the claim's datagram before the claimant had a link to it. Without a reverse path, it sent the grant as a datagram and queued it on its own dial, and neither passed the NAT. The claimant got no acknowledgement and dialed, but the owner dropped that copy as a duplicate.

**Fix.** When a datagram's message arrives again on a link from its origin, the unacknowledged messages that wait for a dial to that origin move to that link.

**Cost.** One cache lookup per delivered message. With the fix applied to the commit of the find, ten such claims took 98 to 113 ms.

**Test.** `TestReplyToADatagramTakesTheLinkOfASenderBehindNAT` fails without the fix.
