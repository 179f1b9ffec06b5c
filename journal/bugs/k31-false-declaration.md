# K31: a false declaration about a cut-off host

**Found by.** The models that wrote the code had recorded it as an assumption.

**Symptom.** An operator declares a host destroyed that is only cut off. Its addresses go to other hosts while its containers use them.

**Cause.** Evidence is the only way to tell a destroyed host from a silent one.

**Fix.** None is possible. In one history a host is destroyed at time t, and in another it is cut off at t for longer than any chosen delay. The same declaration follows in both, and every other host has the same inputs. The brief requires that the dead host's space returns in the first. P3 requires that the cut-off host keeps allocating in the second, and its running containers keep their addresses in any case.

The parts that can be told apart are refused or detected. A declaration is refused while the host answers or a container has one of its addresses. A false `confirm-state` or `adopt-state` now also ends once a peer shows a higher [change count](n41-snapshot-forgets-allocations.md).

**Alternatives.** A lease would stop new allocations on a cut-off host, against P3, and would not stop its containers. Using taken-over space last would only postpone the duplicate, and with 50 departures an hour would defer a large part of the block; it was not built.

**Test.** The expected failure `TestFalseDeclarationAboutACutOffHostCausesNoDuplicate`; `TestFalseConfirmationEndsWhenAPeerShowsAHigherCount`.

**Cost.** None.
