# N640: a quiet host published no pin while the ring kept changing

**Found by.** A model that acted as a tester, on real daemons.

**Symptom.** A host had a static container from before the raise to cluster version 6, and started nothing afterwards. The ring changed every few seconds. After the host was destroyed and reclaimed, an ordinary start got the static address.

**Cause.** Only `Coalesce` publishes pins. While the ring keeps changing, a host without starts gets no round, and its fallback skipped `Coalesce` unless its count of owned addresses had changed. A pin changes no such count.

**Fix.** The fallback always calls `Coalesce`, which writes only what has changed.

**Test.** `TestQuietHostPublishesItsPinWhileTheRingKeepsChanging`.

**Cost.** One pass over the host's own ranges about every 3.5 s while the ring changes.
