# N532: peers return fragments to a drained host without end (open)

**Found by.** A model as tester, with real daemons of commit 6a547762.

**Symptom.** A host starts 60 containers, stops every second one, and is drained. The idle fleet's ring then never rests. In the simulator, its two peers return about 400 fragments a minute.

**Cause.** The drained host gives away the free addresses between its containers. Each is then a fragment whose adjacent owner is that host, so the `Defragmenter` returns it. A return needs no consent, and no peer knows of the drain.

The [limit on repeated returns](n625-transfers-repeat-beside-a-slow-host.md) can end that for a few dozen fragments among idle peers. The test therefore has 300 containers, for which about 800 fragments return each minute.

**Next.** Publish the drain in the member table, as [N531](n531-drained-hosts-keep-their-votes.md) also needs, and skip such a host in `findAdjacentOwner` and `findSiblingOwner`. No fix has been tried.

**Test.** `TestRingComesToRestBesideADrainedHostWithContainers` is expected to fail.
