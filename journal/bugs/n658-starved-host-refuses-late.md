# N658: a starved host whose orders stay unanswered refuses after up to 8 s (open)

**Found by.** The model that fixed [N655](n655-deadline-counts-starved-time.md). It is a cost of that fix, and breaks the promise of a refusal within 2 s.

**Symptom.** A request loses 500 ms to a late event loop, or 200 ms to repeated delays. Its host has links, its totals show free addresses, and no matchmaker or donor answers. The refusal then comes when the links fail, when the donors have been silent for 3 s, or after 8 s. The CNI plugin repeats its request for up to 15 s.

**Cause.** Until an answer arrives or a link fails, those peers look like the slow ones of a mass failure, whose first answer took up to 1.3 s, and over 2 s in the simulator. In those runs the host has received the same by 2 s as one that is cut off. So no rule can serve the one and finally refuse the other.

**First attempt: wait only on positive evidence.** We waited only after a matchmaker had accepted an order. That left all refusals of N457, and some of N445, and made the latter late too; see [the design](../starved-deadline.md#options).

**Second attempt: reply on time with `grant_pending`.** Every starved request got that error at its usual deadline. The Docker driver, the simulator and the testbed repeated it for up to 8 s, as the plugin does. The code is in commit 3c572a75. In the simulator it refused no start in N445 and N457, and replied within 2 s while all orders were lost. Real daemons refused more in each of three pairs of runs:

| `mass-failure` on 4 cores | Refused: the host holds the request | Refused: the client repeats it | Of those, still pending after 8 s |
|---|---|---|---|
| 300 daemons, seed 964001, one after the other | 164 | 1,394 | 1,040 |
| The same, seed 964002 | 67 | 269 | 192 |
| Two fleets of 130 at the same time, seed 964003 | 97 | 151 | 68 |

Each cell is one run. Other work shared those cores, and only the last pair had the same share of it, so the factor is uncertain. We infer that reading and answering hundreds of requests every 1.5 s takes the processor time that their grants need. The simulator charges nothing for that. A repeating client's final refusal was as late as before, too. So the attempt was removed.

**The CNI plugin always repeats,** because it must not hang on a paused daemon. So the figures for a repeating client are the better estimate for its starts under such a load. The testbed's published figures are for held requests.

**Why the wait stays.** The old bug refused hundreds of starts in each mass failure. This one needs a second fault, and delays a start that fails anyway.

**Test.** `TestStarvedHostWhoseOrdersAreLostRefusesOnTime` is the expected failure. It also checks the limit of 8 s.
