# N160: an interrupted `unreserve` undid a later `reserve`

**Found by.** A model that acted as a tester, on the unchanged executables of a80d4a5.

**Symptom.** The operator interrupted `unreserve` while its guard waited for a silent host, and repeated `reserve`, which succeeded. Seconds later the reservation was gone.

**Cause.** A command continued after its caller had disconnected, and commands for one reservation ran concurrently.

**Fix.** A plan change, `reclaim --destroyed`, `import --finish` and `raise` check the connection after their guard, and change nothing if it is closed. A host runs the changes of overlapping reservations in order, which covers a command that is interrupted after its guard.

**Test.** `TestInterruptedCommandsChangeNothing` and `TestLaterReservationOutlastsAnEarlierUnreserve`.

**Cost.** A command can wait for an earlier one. A command that is interrupted after its guard can still take effect, like any request without a reply. That it could undo a command on another host was [N342](n342-interrupted-unreserve.md).
