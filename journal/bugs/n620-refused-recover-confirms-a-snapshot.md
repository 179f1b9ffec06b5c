# N620: a `recover` that changes nothing confirmed an old snapshot

**Found by.** A model that tested the fix of [K3](k3-outdated-peers.md) on real daemons.

**Symptom.** A day-old snapshot booted beside one host that had been cut off, and was `unconfirmed`. `recover` on that peer locked nothing and failed, because its inventory listed the running majority. The snapshot then returned the address of a container in that majority. Commit 6a547762 does so without `recover`.

**Cause.** Any poll of a recovery stood for the majority, for the rest of the process. The first poll precedes the inventory, so the operator had declared nothing yet.

**Fix.** An unconfirmed host answers the poll with a message of its own kind, which acknowledges nothing. Once every machine of the inventory has answered one step, or has acknowledged the closures, the command sends those hosts a causal proof. They then have every surviving record. The proof expires after 10 minutes, like `confirm-state`. An unconfirmed host that the inventory lacks stops the command, as any running host does. `model/identity/recover.pml` came first.

**The same mistake with `--force`.** That flag founds a domain whose only voter is the command's host, although a listed machine is silent. The snapshot then had a majority without any poll. So until the release, a domain that a recovery has founded confirms no member of a closed domain after a long downtime. A more general rule has since replaced that one ([N628](n628-domain-founded-in-a-minority.md)).

**What remains.** A false inventory, which [safety](../../docs/safety.md) lists.

**Tests.** `verification/recovery_test.go`, and the mutations `silent-machine-completes-inventory` and `domain-without-space-confirms`.

**Cost.** Such a host is confirmed one step later, after about 5 s, and not at all while a listed machine is silent. A `recover` on a daemon of 6a547762 sends no proof, so during an upgrade run it on an upgraded host, or run `confirm-state`.
