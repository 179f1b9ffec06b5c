# N627: `leave` gave up during the round that recorded it

**Found by.** `TestCommandsWaitForASlowHost`, after [datagrams](../datagrams.md) had changed its timing. A model read the trace. It occurred on 1 of 150 seeds.

**Symptom.** A host with syncs of 2.5 s, whose site had a borrowed voter at a round trip of 2 s, reported that the site had not recorded its leave for lack of a quorum. The epoch had just been decided, and was on its way.

**Cause.** A round that still runs extends the wait of a command. The host took a round for failed 2 s after its last message. But the host had already been replaced as a voter, so it got neither heartbeats nor the proposal, and its answer had ended the polls.

**Fix.** A host that is no voter counts a round that has polled it as running for 7 s longer.

**Cost.** If such a round does fail, the command can take another 15 s to say so.

**Test.** `TestLeaveOfANonVoterAwaitsTheEpochOfARoundThatHasPolledIt` fails without the fix.
