# K20: leave reported a failure and then completed

**Found by.** Models that wrote and reviewed the code; the journal listed it.

**Symptom.** A host that was cut off after its durable mark exited with 1, as for a refusal, and left after the heal.

**Cause.** The command had two results for three outcomes. A cut-off host cannot undo its mark, because a round may have recorded it. It cannot report success either, because none may have.

**Fix.** That outcome has the cause `leave_unconfirmed` and exit status 2, like a change of the address plan that is not confirmed. Status 1 no longer stands for it. The message for silent voters already names overload as a cause, and is unchanged.

**Failed attempt.** A prototype reported success after the timeout, since the host has given its space away. In the simulator the daemon then exited behind the cut, its identity stayed suspended, and an hour later it still blocked the reclaim of a host that had died at the same time. Waiting without a timeout is a hang. Another exchange before the mark only moves the window, because the cut can precede its last message.

**Test.** `TestLeaveThatCannotBeUndoneIsNoFailure`. The unknown outcome itself must remain, for the reason under Cause: `TestLeaveThatIsCutOffReportsItsOutcome` is an expected failure.

**Cost.** Scripts see a new exit status.
