# N386: an nft that could not run counted as no mapping

**Found by.** A model that acted as a tester. It was a gap in the fix of N333.

**Symptom.** A container with a chained `portmap` of the nftables backend ended without a DEL while `nft` could not run. Its port then led to the address's next holder.

**Cause.** The check after `portmap` tested only whether `iptables` works.

**Fix.** It also runs `nft --version`, if the ADD found that program.

**Alternatives.** `nft list tables` takes seconds beside a large table (N374), and always fails on a kernel without nftables.

**Test.** `TestRemovalKeepsItsRecordWhileNFTCannotRun`. It uses the iptables backend.

**Cost.** One more process in that check.
