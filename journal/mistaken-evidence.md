# Evidence that names a live host

Three faults of commit 4aa8a3e, each reproduced by a test in `test/cluster/evidence_test.go`.

## A failed disk looked like a dead host

Every frame waits for the sender's log, so a host with a full or frozen disk fell silent, and `reclaim --destroyed` was accepted.

- *Sending the ordinary answer without the barrier* does not work. It queues behind frames that wait, and its request is causal, so the host would first have to store what it pulls.
- *Announcements alone* leave a gap: a frozen disk is noticed only after 1.5 s, which is also the timeout of `reclaim`.
- *Asking alone* protects the command, but `status` on the other hosts would go on suggesting it.

Both are built, on one-shot connections that skip the barrier. Voters batch the announcements that they flood, so the rate of floods does not grow with the number of failed disks. The cost is that a host whose disk failed can be declared only 8 s after it is really gone.

## A shared machine ID

Skipping members whose ID another member has is not enough. Once the destroyed twin is reclaimed the ID is unique again, the inventory still lists it, and the survivor is fenced at its next outage (rule `remember_shared_id` of the model). So epochs record the ID. A local memory was rejected because a host that joins later calls the hook too. Passing an empty ID to the hook was rejected because `grep -F ""` matches every line.

The simulator then stranded the old identity of every wiped host: a reinstalled machine shares its ID with its predecessor. Exempting rows with the same name and endpoint would bring the fault back for a VM that is recreated from an image at the same address, so the operator reclaims these, and `status` says why. Still undetected: an ID that the inventory lists for a host that had retired before its twin joined.

## A site without members or voters

An emptied site borrows three voters. When two were destroyed together, nobody could join it. Dissolving an empty domain would need a rule for late exports to it. Instead a joiner skips such a domain, and the existing path founds another: two domains of one site were already safe.
