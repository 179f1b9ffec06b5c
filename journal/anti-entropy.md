# Reconciling two rings

## Problem

Two rings are compared whenever a link opens, and before a membership message on a direct link. Under load they nearly always differ by a few records in flight; after a long split by thousands; for a joiner by everything. The comparison runs on the event loop and delays causal messages, so CPU and round trips count as well as bytes.

## Methods

All four were built in `164d0ae`; the losers were removed in `b417f5f`. The ring has 100,000 ranges with independent random owners and authors among 1,800 hosts. Bytes are exact, for one direction. CPU is for both ends, the mean of three runs on a busy machine, so only its order of magnitude counts.

| Grants missing | Full state | 4,096 bucket hashes | Rateless IBLT | **Hash tree** |
|---|---|---|---|---|
| 1 | 562 kB, 56 ms | 34 kB, 0.1 ms | 0.4 kB, 129 ms | 1.4 kB, 0.5 ms |
| 10 | 562 kB, 54 ms | 41 kB, 0.4 ms | 2.7 kB, 138 ms | 11 kB, 0.6 ms |
| 100 | 563 kB, 76 ms | 66 kB, 2 ms | 28 kB, 129 ms | 49 kB, 2 ms |
| 1,000 | 571 kB, 64 ms | 171 kB, 18 ms | 278 kB, 440 ms | 180 kB, 19 ms |
| 10,000 | 627 kB, 72 ms | 638 kB, 97 ms | 2.6 MB, 1.4 s | 847 kB, 97 ms |
| 100,000 | 1.2 MB, 186 ms | 1.2 MB, 190 ms | 18 MB, 3.1 s | 2.0 MB, 242 ms |

The IBLT sends least for small differences, but encodes the whole ring for each session (or would need symbols kept up to date at each merge). A grant that splits a range changes up to four items, and items cannot share a host table, so it loses from 1,000 grants. Flat buckets pay 33 kB for the most common case. The tree takes 2 round trips up to 1,000 grants, 5 at 10,000 and 8 at 100,000. **Its miss:** when nearly every bucket differs, it costs 1.4 to 1.7 times a full transfer.

A transfer to an empty ring takes 566 kB in 5 round trips. The entropy of that ring is about 30 bits a range, 375 kB, so this is 1.5 times the bound.

## The tree's shape

| Shape | 1 grant | 1,000 | 10,000 | 100,000 |
|---|---|---|---|---|
| Fanout 16, leaves of 8 ranges | 0.8 kB, 3 trips | 254 kB, 3 | 1,144 kB, 5 | 3.3 MB, 16 |
| Fanout 16, leaves of 8, or 64 where most siblings differ (`c25f27f`) | 0.8 kB, 3 | 254 kB, 3 | 1,035 kB, 13 | 2.2 MB, 16 |
| The same with fanout 4 | 0.6 kB, 5 | 197 kB, 5 | 925 kB, 9 | 1.8 MB, 11 |
| **Fanout 16, leaves of 64** | 1.4 kB, 2 | 180 kB, 2 | 847 kB, 5 | 2.0 MB, 8 |

**Wrong guess.** The adaptive leaf size was meant to get the best of both ends. It applied only on the responder, so the requester still split small spans. One constant is simpler, and saves a round trip for 600 bytes.

## Who drives

The receiver pulls, and each direction of a link is independent. That gives three things without further mechanism: the responder keeps no state; one outstanding query is flow control, so a million ranges travel in answers under 1 MB; and a host can pull from one peer at a time, so a joiner with three links receives the ring once (within 10%, `TestJoinerFetchesStateOnce`). A pull that has no answer for 300 ms stops blocking the others. A host remembers its last 256 digests and does not query a peer that announces one of them.

The receiver is also the one that knows when a pull is complete, so it holds causal messages, instead of the sender waiting for a confirmation. Seven mutations of that logic were tried: no flush, no holding, holding behind the wrong pull, no fresh summary on a direct link, an epoch's records only inside its delta, a delta without its base ignored, and a push before the genesis ignored. The random causality test caught the first six; `TestPushBeforeGenesisHoldsLaterMessages` was written for the last.
