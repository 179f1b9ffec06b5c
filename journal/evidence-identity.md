# Evidence belongs to an identity

On commit cc51cfe, true statements gave duplicates, because names and machine IDs outlive an installation.

| Input | Result on cc51cfe |
|---|---|
| A machine is reported as destroyed, reinstalled with the same machine ID, and later cut off. | It is reclaimed alive. |
| `reclaim NAME --destroyed` is repeated while the replacement restarts. | 10 of its 10 addresses are reissued. |
| Three hosts boot together from day-old images. | 15 of 15 new containers get a live address. |
| A retired identity's disk boots. | A repeated request returns another host's address. |

## The fence hook

A report now counts only after the hook has said that the identity's machine exists. The question was where to keep that answer.

| Option | Outcome |
|---|---|
| In the caller's memory | Rejected: the callers change with the voters, and a restart would strand every host that is down. |
| A field of the member's row | Rejected: it needs cluster version 3. Below it, an upgraded host would either trust every report or reclaim nothing. |
| An extension key of the epoch | Chosen. Older daemons copy and hash unknown extensions, so upgraded hosts are protected at once, and old hosts go on reclaiming by the old rule. |

A delta carries a changed extension whole, and a list of 600 verified identities would add about 10 kB to each join. So the record is one epoch number and its exceptions, normally none.

The hook is first asked when a voter stores the admission, not when a round adds the row. A host serves from its admission, and one that dies before the poll enters the table as suspended, so it would never be asked about.

Refutation by the existing evidence path was not reused for voiding. An operator's refuted `--destroyed` says nothing about the inventory, and evidence against an unverified host must not fence it if it misses the poll.

Two gaps remain. A mistaken report that is followed by an outage before the next sweep (5 s, or 35 s in a site of 600) looks like a true one; `reuse-undetectable` in the model shows it. And during an upgrade an old daemon still acts on any report.

## Restored together

The first design confirmed a host once it had compared its state with some host of every site. In a cluster of one site, the other restored hosts satisfy that at once. So unconfirmed witnesses also cost a wait of 1 s, in which a running host of the site answers. Few hosts have links to other sites, so a host with an unconfirmed neighbor now dials them; otherwise most hosts would wait the full 5 s after every power loss.

Random schedules then found a gap, once in 60,000. The loss of an adopted address counted as proof only at the end of a comparison, but a witness that was restored too pushes the newest state after its comparison. The confirmation now checks that proof again.

## A lost address

Treating a retired identity's disk as stale would have ended that fault too. But a host that was falsely reclaimed during a repair now gets back the addresses that were not reissued, and a running host can lose an address without any reboot. So the request path refuses any existing allocation that the host no longer owns.
