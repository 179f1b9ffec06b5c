# N532: peers return fragments to a drained host without end

**Found by.** A model as tester, with real daemons of commit 6a547762.

**Symptom.** A host starts 60 containers, stops every second one, and is drained. The idle fleet's ring then never rests. In the simulator, its two peers return about 400 fragments a minute.

**Cause.** The drained host gives away the free addresses between its containers. Each is then a fragment whose adjacent owner is that host, so the `Defragmenter` returned it. A return needs no consent, and no peer knew of the drain.

The [limit on repeated returns](n625-transfers-repeat-beside-a-slow-host.md) can end that for a few dozen fragments among idle peers. The test therefore has 300 containers, for which about 800 fragments returned each minute.

**Fix.** Each epoch lists its [drained members](../drained-hosts.md), and `findAdjacentOwner` and `findSiblingOwner` skip them. A daemon of commit 6a547762 still returns fragments until it is upgraded, and every peer does while the site has no quorum to record the drain.

**Test.** `TestRingComesToRestBesideADrainedHostWithContainers`.

**Cost.** 9 bytes for each drained member in the epoch, and in each delta that changes the list.
