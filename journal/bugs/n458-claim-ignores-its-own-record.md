# N458: a claim was refused although its grant had been written

`TestStaticReservationIsAllocatedOnlyOnRequest` began to fail after an unrelated change of timing. The owner had exported the address, but its grant did not arrive, in a second in which seven surplus links closed. The claimant asked again, and the reply carried the record that named the claimant itself. It ignored that record, skipped itself as the next host to ask, and waited for gossip, which took 1.8 s. The error then named the claimant as the silent owner.

A claim's *request* already delivered such records to the host that they name. A *reply* now does so too, through the same function. No rule changes: the claimant adopts a record that it would have relayed to any other host.

`TestRepeatedClaimReplacesALostGrant` drops every grant and pauses each relay in turn. It fails without the change. We did not trace where the grant was lost.
