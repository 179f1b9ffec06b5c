# Rounds withhold exports

**Problem.** A round published every export that a voter had stored, unless its author denied it. A restored author may lack that export, be confirmed, use its addresses and miss the round ([K32](bugs/k32-forgotten-export.md)). Relaying the author's change count only made that less likely.

**Rule.** From cluster version 6, only its author publishes an export while that author may run. A round needs the export only for the author's takeover. So the epochs keep it until the author is fenced, has answered without listing it, or the checkpoint has it. An author that finds an export there that its log lacks is stale.

| Option | Result |
|---|---|
| Publish it once the author lists it as pending | Rejected. An image can be confirmed between that answer and the decision. |
| Leave it with the voters | Rejected. They report the writes of two epochs, and are replaced. |
| Withhold during a recovery too | Failed `TestSettlingDecidesAPendingExport`: a pending export could complete after the takeover of a locked range. Rounds publish as before until the release. |

**Model.** Four configurations of `model/protocol` run with the rule, among them a seal and a restored voter, and reach no violation in up to 4.0 million states. In `withheld-forgotten` the author forgets its export. That reaches a duplicate without the rule, and also if later epochs do not inherit the export. Keeping an export that an answering author lists as pending was redundant in the two configurations that we tried. It stays, because in a gap that answer may be its only report.

**Not covered.** The model's author writes nothing after it has forgotten the export. One that transfers those addresses again, and is destroyed before it has seen the next epoch, can conflict with the export that its takeover publishes. A round also publishes what exceeds 4,096 withheld records.

**Cost.** If a donor goes silent during an export, the recipient gets those addresses when the donor returns or is reclaimed, instead of with the next round. Until then they count as the donor's, like the rest of its space. An epoch carries each withheld export, as it carried each published one.
