# K20: leave reported a failure and then completed

**Found by.** Models that wrote and reviewed the code; the journal listed it.

**Symptom.** A host that was cut off after its durable mark exited with 1, as for a refusal, and left after the heal.

**Cause.** The command had two results for three outcomes. A cut-off host cannot undo its mark, because a round may have recorded it. It cannot report success either, because none may have.

**Fix.** That outcome has the cause `leave_unconfirmed` and exit status 2, like a change of the address plan that is not confirmed. Status 1 no longer stands for it. The message for silent voters already names overload as a cause, and is unchanged.

**Test.** `TestLeaveThatCannotBeUndoneIsNoFailure`. The unknown outcome itself must remain, for the reason under Cause: `TestLeaveThatIsCutOffReportsItsOutcome` is an expected failure.

**Cost.** Scripts see a new exit status.
