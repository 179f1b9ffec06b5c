# N1: a namesake that left excused a cut-off survivor

**Found by.** A model that acted as a tester, and had written none of the code.

**Symptom.** A replacement had the name of a cut-off survivor, and left while `recover` waited. The inventory was true, and 10 addresses were reissued.

**Cause.** A step paired answers from before the inventory with its lines, also those of hosts that had left. The replacement's answer took the survivor's line.

**Fix.** A step uses only answers from after the inventory, and a host that has left takes no name. See [K1](k1-name-matching.md).

**Test.** `TestDepartureOfANamesakeExcusesNoSurvivor`, `TestBaselineGivesNoNameToAHostThatHasLeft` and `TestBaselineGivesNoNameToAnAnswerBeforeTheReading`.

**Cost.** An inventory that names a host which has left waits until it drops that line, as the runbook already asks. Two unit tests expected the opposite, and were corrected.
