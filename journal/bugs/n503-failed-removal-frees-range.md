# N503: a failed `pool remove` had already freed the empty CIDRs

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** The command failed for a container in one CIDR. Ordinary containers then got the pool's other CIDR, which a firewall still admitted.

**Cause.** It dropped each unused range as soon as that was confirmed, and checked for containers last.

**Fix.** It confirms every range first, and drops none unless all are unused. If a drop then fails, the error names the ranges that are already free.

**Test.** `TestFailedRemovalKeepsEveryRangeOfAPool`.

**Cost.** An empty CIDR stays unusable until the pool's last container ends.
