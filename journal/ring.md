# The ring's representation and encoding

## Problem

Every host holds the whole ring. At 100,000 ranges it must fit a 30 MB daemon, load in a fraction of a 100 ms restart, travel in 700 kB, and take one record without rescanning the rest. Weave's merge costs 30 ms at that size.

## Representation

Buckets of 256 addresses, each a sorted slice of 24-byte entries with interned identities. A B-tree was considered and not built: anti-entropy needs hashes of address-aligned spans, which buckets give directly, and a bucket bounds the cost of an insertion even at one range per address.

The hash is a sum of `hash(register) × (hash(end) − hash(first))`. It telescopes, so it does not depend on where ranges are cut, and a write updates it in constant time.

The kind of a record (grant, export, takeover, coalesce, pool) is not stored. It follows from the counter, the owner and the author.

`go test ./internal/core/ring -bench .`, 100,000 ranges, a busy 32-core machine:

| Operation | Time |
|---|---|
| Merge a known record | 0.17 µs |
| Merge a new record | 0.9 µs |
| Encode all; decode all | 16 ms; 13 ms |
| Replay all through `Merge` | 61, 62, 67 ms |
| Replay all through `Load`, which builds no list of changes | 26, 28, 28 ms |

## Encoding

Input: 100,000 ranges whose owners and authors are drawn independently from 1,800 hosts, in batches of 32,768.

| Option | Bytes |
|---|---|
| Varint columns, one stateless deflate stream | 728,510 |
| Varint columns, one Huffman code per column, no matching | 597,382 |

The first guess was that any deflate would do. It missed the target: the columns have no repeats for the matcher to find, and a block that straddles two columns fits neither.
