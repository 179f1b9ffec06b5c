# Bypassing a paused parent

**Problem.** A paused host stopped the records of its subtree, in both directions, until its links failed after 5 to 7 s.

## Options

| Option | Outcome |
|---|---|
| A timeout that replaces the parent | Removed [earlier](waves.md), because it added work to an overload. |
| Replace the parent when a neighbor has a later wave | Not built. A host near the root may grow only two levels deeper, and each new position costs its whole subtree notices. |
| Pull from that neighbor after each wave | Not built. Every stalled host would pull several times a second. |
| **A second parent, on the same evidence, with no change of position** | Chosen, c77c9704. The links that are not lazy only grow, so no rule of the tree changes. |

**Simulated**, 100 hosts and 50 records a second, while a child of the root or the entry of a site is paused. The slowest record took 6.7 to 6.9 s without backup parents. With them it took 0.4 to 0.6 s in 20 of 24 seeds at a wave every 160 ms. At 270 ms the test allows 1.5 s. No run has timed this on real daemons.

**Wrong guesses.**

- In the other four seeds the records of a few hosts took 2 to 6.5 s. Such a host has only children, and so no lazy link. It now pushes through a child that has a backup parent, and all of 48 seeds stayed below 1 s.
- Backup parents raised the records pulled for each new one in a simulated mass failure, from 1.3 to between 2 and 3. A busy or saturated host now neither offers nor adopts one.

## The root

A root that resumed from a pause took its place back, which cost a second election. It now ranks like a host of a spoke while another root works. Its neighbors also used to pull from it on every new link. Both changes together lowered the records pulled for each new one from between 1.26 and 1.53 to between 1.02 and 1.08, in the 3 of 10 simulated seeds that paused the root.

A paused root still stops all records for 5 to 7 s. **Its crash in an overloaded fleet is worse,** as it was before: with 0.2% of a core for each of 30 simulated hosts, convergence took 25 to 41 s, against 29 to 50 s at commit 4c475138. The hosts keep advertising the dead root for over 15 s, because its notices circulate for longer than the limit of 1.5 s. Two attempts failed and were not landed:

| Attempt | Result |
|---|---|
| The limit lasts 12 s in a busy fleet, unless a neighbor reports a new wave of that root. | 31 to 34 s. Interim roots were advertised after their abdication in the same way. |
| A host that has started replaces no working root either. | 12 to 28 s, but restarts of other hosts pulled more, and three tests failed. A joiner with the least node ID therefore still causes an election. |

A sequence number in the root's claim later [fixed it](bugs/n626-crashed-root-in-an-overload.md). The two tests of overload had never selected the root on their seeds, and now exclude it. One of them is close to its limit: about 1 seed in 10 reaches its ratio of 2, before and after these changes.
