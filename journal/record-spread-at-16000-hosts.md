# Why records, joins and reboots were slow among 16,000 daemons

One run of `zones-faults` on 9b4a30c0, on 140 machines, passed every verdict and missed several targets. A model analysed its histories, counters and profiles. **Shown** means that those data prove a cause, and **guess** that they only agree with it. No change below has run on 16,000 daemons.

## A record reached the last host after 5.3 s at the median

**The fleet's size is not the cause (shown).** The report times only records that overlap no partition, and most of those fall into the 1,600 joins.

| Trace time | Events | Last host: median, p99 | Pairs of a record and a machine with a host later than 5 s |
|---|---|---|---|
| 80 to 90 s | none | 1.3 s, 2.0 s | 0 |
| 90 to 120 s | 13% of the hosts fail or pause, and most return | 10.5 s, see below | 41% |
| 120 to 130 s | none | 1.4 s, 2.6 s | 0 |
| 170 to 190 s | 27 joins a second, after a heal | 6.1 s, 10.4 s | 4.5% |
| 190 to 200 s | the last joins end | 7.2 s, 10.1 s | 7.0% |
| 200 to 210 s | none | 1.7 s, 2.7 s | 0 |

The second row omits the machines that lost power, but not the paused ones or the records written on either, so it overstates the delay among healthy hosts. During the joins, the first host of the median machine still had a record after 1.1 s. A joiner that was still fetching its state explains at most 16% of the late pairs. The others are members.

**Joins break the tree (shown in the simulator, and consistent with the counters).** A joiner links to seeds of any site, and a link between sites resets the depth to 0. So the joiner, or a seed behind it, offers a short path, and settled hosts adopt it. Seconds later that link closes. The subtree may not deepen by more than two levels for 1.5 s, so it elects its own root, and then pulls. No such link improves a path in the root's site, which was spared:

| Per host, in 130 s | Parents changed | Waves started as a root |
|---|---|---|
| Members of the root's site | 1.4 | 0.14 |
| Members of the six other sites that were never cut off | 7.0 to 8.8 | 0.4 to 0.6 |
| Seeds of the root's site | 2.7 | 0.3 |
| Seeds of those six sites | 20 to 38 | 8 to 17 |

Those counts include the mass failure. **That this churn and the busy seeds cause the late records is a guess.** The simulator reproduces the churn with 700 hosts, but no delay over 2 s.

**Change.** While the ring is busy, a link replaces a working parent only once it is 10 s old. Simulated, with 700 hosts in four sites and 70 joins in 17 s, as means of the 10 runs of 12 in which the root stayed:

| Variant | Parents changed | Waves | Catch-ups |
|---|---|---|---|
| Before | 586 | 41 | 341 |
| The link must be 10 s old | 302 | 23 | 202 |
| Also, a seed's link between sites counts twice; rejected for its small gain | 287 | 22 | 176 |

With 360 hosts, the changes of a parent fell in all six runs, but the pulled records rose by a quarter in two. A joiner with the least node ID becomes the root. That cost 526 and 626 changes of a parent before, and 276 and 1,918 after. In one such run with 900 hosts it cost 1,956 before and 2,572 after. These few runs cannot exclude that the change makes this case worse.

## The wait after a fast boot

[N393](bugs/n393-restore-outruns-gossip.md) makes a host of a busy fleet wait for an uptime of 5 s. **That concerns only its witnesses, not the last host:** one witness with the record exposes an old image. But the witnesses are neighbors that know nothing of the recipient, so the wait is safe only if nearly every host has the record by then.

- Without faults and joins it held: none of 1,446 records took over 2.9 s to any host.
- During the joins it did not hold for every host. Up to 7% of the hosts lacked a record after 5 s. The histories keep only each machine's first and last arrival, so the share may be 100 times lower.
- In the mass failure it did not hold. In 3.4% of the pairs, no host of the machine had the record after 5 s.

Late hosts form subtrees, so a host's witnesses can be late together. A witness that has had no wave for 8 s also reports an idle ring, which removes the wait. A duplicate still needs a restored image, the loss of every report of the count, and a daemon that starts within seconds of the grant. The run restored no image, so it did not test the rule. The rule is unchanged. The simulator has since shown [that duplicate](bugs/n462-image-confirmed-while-waves-are-late.md), and [a later wave is no evidence](late-waves.md).

## Agreement after the heal took 20.8 s

**It took 10.0 s; the rest is an error of the measurement (shown).** The testbed identifies a record by its first offset and its version. A joiner's pull logs the remainder of a split range, or an old version, under a key that most members never logged. That key then seems to spread as slowly as joiners appear. About 2,500 keys "arrived" a median of 0.75 s after each machine's first join. The three slowest keys of the heal, at 13.8, 19.6 and 20.8 s, are of that kind. Without such keys, the report's maximum falls from 17.8 to 12.9 s, and its median stays.

## Seeds sent up to 718 kB/s, and joiners waited

**The 24 hosts that sent most are the 24 seeds (shown).** Together they sent 1.7 GB, about 1 MB for each joiner. A joiner selects seeds of any site.

Eight profiled seeds used 27% of a core during the joins, 68% of it to answer catch-ups. For every page they listed and sorted their whole history, which was 53%. That blocks the event loop, which also relays waves.

**Change.** `ListMissing` allocates once, and `JoinSpans` uses a radix sort. `BenchmarkMissingSpans`, with 150,000 grants, fell from 26.6 to 4.4 ms and from 5.2 to 2.2 MB for a page. The answers are the same.

A joiner's p99 rose from 3.6 s in the first 10 s of the joins to 9.1 s in the last, as the histories and the machines' load grew. That the seeds' work causes this tail is a **guess**. `zones` had a p99 of 8.7 s without faults, on machines with up to 71% steal.

## A reboot took 10 s, and 648 starts were refused

**The testbed overloaded the machines (shown).** It restarted 115 daemons at once on each of eight machines of 8 cores, which then had 0% to 2% idle time for 5 to 15 s. The median process needed 4.5 s just to start. The median time to serve was 8.0 s on the machine that was saturated for the shortest time, and 14.4 s on the one that was for the longest.

Of the refusals "by unadmitted hosts", 647 came from those machines during the verification of a boot, and one from a joiner. The run does not show how long a reboot takes on a machine of its own.

## 876 warnings "garbage collection failed"

All 86 sampled warnings have one cause (**shown**): the collector ran during that verification. Nothing had failed, but `gc.failed` rose. **Change.** A periodic run that meets a pending verification leaves the collection to the next run.

## CPU was 1.18% of a core

That includes the faults and the debug logs. `zones`, without either, used 0.92% at the mean and 0.76% at the median, with 16% steal. In its profiles, decoding and merging waves is 38%, system calls 18%, and Go's collector 10%. The seeds add only about 0.02 points to the mean.

## Remaining changes, by expected gain

All gains are estimates.

| Change | Expected gain |
|---|---|
| 1. Keep a surplus link open until its child has another parent, and let no joiner be a root. | Most of the remaining churn, and with it the late records during joins |
| 2. End N393's wait on evidence, such as a witness that has a wave from after the boot which covers the whole tree, instead of after 5 s. It is a safety rule, so it needs the model first. | Narrows that window during faults and joins |
| 3. A joiner fetches the ring from a member of its own site, and the peer pages the ring itself without its history. | Most of the seeds' bytes and processor time; the joiners' tail |
| 4. Time only records that their author has logged, and keep each machine's count of late hosts. | A correct time after a heal, and the share that N393 depends on |
| 5. Let the testbed spread a rack's reboots over more machines. | A reboot time that describes the daemon |
| 6. Make the merge of a wave cheaper, and cache the range count, which was 6% of the processor time under the testbed's status requests. | 0.1 to 0.2 points of CPU |
