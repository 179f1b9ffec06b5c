# N432: five wrong answers of the API and of `status`

**Found by.** Models acting as operators, on commit 4c224661.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| 3 of 1.6 million valid requests to starved daemons got `invalid_request`, "i/o timeout". | Go fails a read after its deadline even if the input is waiting, and every read error counted as a malformed request. | A ready socket extends the deadline, for replies too. A real timeout is `not_ready`. | `TestExpiredDeadlineDoesNotFailAReadySocket`, `TestTimeoutOfAValidRequestIsNotReportedAsInvalid` |
| A static address with an unreachable owner got `no_space`, fired `RingletOutOfSpace`, and advised a reclaim. | `ErrNotOwned` shared the code of `ErrNoSpace`. | It is `not_ready`, which every client already retries. A new code would have broken those that list the codes. | `TestDiskFailureDuringGrant` |
| `status` listed one unreachable site twice. | It compared explanations, and that of the site that decides the address plan is longer. | It compares sites. | `TestStatusListsAnUnreachableSiteOnce` |
| `status` showed more free addresses than the block has. | The estimate multiplies the mean of the hosts that have reported by the member count, which includes hosts that own nothing yet. | A site's estimate is at most what it owns. | `TestStatusNeverShowsMoreFreeAddressesThanASiteOwns` |
| Logged identities were no argument for `reclaim`. | The JSON handler encodes a struct's fields. | The logger formats every `fmt.Stringer`. | `TestLoggedIdentityIsAnArgumentOfReclaim` |

The first failure was not reproduced on a starved fleet; the tests set the deadline into the past.
