# N84: an unknown subcommand of `block` exited with 0

**Found.** A model acting as a tester found it. `ringlet block enable-ip6` printed the help and succeeded.

**Cause.** Cobra checks the arguments only of a command that can run.

**Fix.** `block` runs, and prints its help. An unknown command or flag before `--json` now also gives a JSON error (`TestUsageErrorBeforeTheJSONFlagIsPrintedAsJSON`).

**Test.** `TestUnknownSubcommandFails`.

**Cost.** None.
