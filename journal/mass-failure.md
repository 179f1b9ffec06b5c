# Rounds and catching up in a mass failure

## Problem

When 400 of 1,800 hosts paused, lost power or were destroyed during a burst, healthy hosts refused thousands of starts, and space returned up to 46 s after the evidence. A trial on 300 daemons showed why:

1. Every membership message waited, at every hop, for a comparison of the whole ring: 1.5 s per hop on average.
2. An export was flooded after 150 ms, and each flood started more comparisons.
3. A comparison by hash sends each differing leaf whole, so only 4.9% of the pulled records were new.
4. A resumed host counted its own pause as its peers' failure, and caught up while its starts waited.

[Causal delivery](causal-delivery.md) had been chosen because it costs "no bytes beyond ordinary gossip". That held while every link pushed. The [tree](tree-push.md) made most links lazy, and the cost was not measured again.
