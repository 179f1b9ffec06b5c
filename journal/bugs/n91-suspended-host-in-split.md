# N91: a suspended host shares no space on a side without a quorum (open)

**Found by** models acting as testers. A host that was down when a split began neither gives nor gets addresses on the side without a quorum.

**Cause.** Grants pass only between eligible hosts, and readmission is a quorum write.

## Attempts

| Attempt | Result |
|---|---|
| Drop the rules for donors and authors. | The model reaches a duplicate in 19,718 states. |
| Treat a suspended host as eligible until it is fenced. | Built as a prototype. The suspended host donates in the split. But one stopped host then blocks every later reclaim of its site: `TestHostInRepairBlocksNoLaterReclaim` fails for a host that dies an hour later. A site of 600 nearly always has a host in repair, so P11 would never hold. Not landed. |
| A donor flag that needs no quorum, and blocks only its donor's reclaim | See below. Not built. |

### The donor flag in the model

A copy of the configuration `grants` (two members, four rounds, two writes) had three changes. A suspended host may grant, and sets its flag when it does. A recipient adopts the grant of a flagged author that is not fenced. A round retires no host whose flag it knows while an unfenced member is silent.

| How the coordinator learns of the flag | Result |
|---|---|
| By a message that can be late, as in a split | A violation, in 122,068 states |
| At once | None, in 1,126,981 states. No network does that across a split. |
| It presumes every flag. | None, in 1,439,521 states. Then any silent member blocks every reclaim, which breaks P46 and P48. |

So the flag is safe only if it reaches the majority before the grant, which is a quorum write, or if it is set in advance, which weakens the promise.

## Why it cannot receive

S is suspended. X later goes silent, and is destroyed. In one history S is switched off throughout. In the other it runs beside X behind a cut, and gets addresses from it. The majority sees the same messages in both. P11 and P48 require it to reclaim X in the first, which gives duplicates in the second.

## Why it cannot donate

S is suspended. Much later X is cut off, and stays so. In one history S was destroyed when it went silent. In the other it starts beside X, gives it addresses, and is destroyed then. The majority sees the same messages in both, and the evidence against S is true in both. P48 makes only a host that went silent at about the same time a blocker, so P46 requires the reclaim of S in the first, which gives duplicates in the second. A donation is thus possible only with a weaker promise: that every host that has gone silent since blocks the reclaim.

## What changed

The suspended host's refusal already named its cause. Its neighbor's advised adding a block, and now names the suspended peer. A host that has no link to that peer still gives the general message. Expected failure: `TestSuspendedHostDonatesWithoutAQuorum`.
