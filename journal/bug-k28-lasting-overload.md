# K28: an overload outlasted its cause (open)

**Found by.** The models that wrote the code, in the testbed's presets.

**Symptom.** After a mass failure, a split and a power loss, 1,800 daemons kept one machine saturated for over a minute.

**Cause.** Not isolated; [overload.md](overload.md) has the measurements.

**Fix.** None was attempted yet.

**Test.** None yet. It was seen only with 1,800 real daemons on one machine, and no deterministic trigger is known.

**Cost.** None.
