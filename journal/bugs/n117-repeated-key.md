# N117: `key remove` kept a repeated key

**Found.** A model acting as a tester found it. With a key on two lines, `key remove` exited with 0 and the key stayed accepted.

**Cause.** The command deleted the first matching entry of a list that could have duplicates.

**Fix.** The parser returns each key once, so every command works on a set.

**Test.** `TestKeyRemoveRemovesEveryLineOfTheKey`.

**Cost.** None.
