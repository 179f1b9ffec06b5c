# N635: a rebooted host and a partial member wait for each other (open)

**Found by.** A model, with schedule seed 831001260 on 03490b03. It has not been shown on real daemons.

**Symptom.** The only voter rebooted, and started round 15 for ever without sending a poll. A new host stayed `joining`.

**Cause.** The voter stayed unconfirmed, so its messages were held. The only other member had been [admitted before it had the ring](../joiner-before-the-ring.md), and was then cut off. A partial host answers no witness request, and accepts the rest of its replica only from a confirmed host. So each waits for the other. A host without a row is no witness.

**Reach.** A host is partial only after joining a site of 256 or more rows, normally for a fraction of a second. The rebooted host must also reach no other witness. The seed lowers that threshold to one row.

**Why it is open.** No fix was attempted, because either way out removes a rule that the model `partial-replica` needs. A partial host that accepted this source would witness the ring that it has just fetched there, which may be that of an old disk. Ignoring a partial member would confirm the same disk. The partial host has only its own site's tables, so it cannot tell that no other member exists.

**Workaround.** Start another member, or run `ringlet confirm-state` on the rebooted host if its disk is current.

**Test.** `TestRebootedHostIsConfirmedBesideOnlyAPartialMember` is an expected failure. It also checks `confirm-state`.
