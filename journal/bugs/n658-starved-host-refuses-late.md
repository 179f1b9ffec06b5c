# N658: a starved host whose orders stay unanswered refuses after up to 8 s (open)

**Found by.** The model that fixed [N655](n655-deadline-counts-starved-time.md). It is a cost of that fix.

**Symptom.** A host loses over 200 ms of a request's wait to a late event loop. It has links, its totals show free addresses, and no matchmaker answers. The refusal then comes when the links fail, or after 8 s.

**Cause.** Until an answer arrives or a link fails, those matchmakers look like the slow ones of a mass failure, whose first answer took up to 1.3 s, and over 2 s in the simulator.

**Attempt.** We waited only after a matchmaker had accepted an order. That left all refusals of N457, and some of N445, and made the latter late too; see [the design](../starved-deadline.md#options). The old bug was worse: it refused hundreds of starts in each mass failure, whereas this one needs a second fault, and delays a start that fails anyway.

**Test.** `TestStarvedHostWhoseOrdersAreLostRefusesOnTime` is the expected failure. It also checks the limit of 8 s.

**A late success.** The same wait can end with a grant. After a restart with 0.5% of a core, the last start of a burst is served after 4.5 s. `TestBurstAfterARestartOnSaturatedHostsIsServedInTime` is expected to fail for that.
