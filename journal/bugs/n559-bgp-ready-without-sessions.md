# N559: BGP without any session passed the rollout

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** After an upgrade with a `nodeSelector` that matched no node, every pod of `ringlet-bgp` became ready. Two minutes later the routers dropped all routes. The chart also let such a cluster switch to the mode `bgp`.

**Cause.** `Speaker.Run` counted a BIRD without configured sessions as ready.

**Fix.** A pod is ready only with an established session, as the manual says. Without a configured one it logs why.

**Test.** `TestSpeakerIsReadyOnlyWithAnEstablishedSession`.

**Cost.** A node that no peer selects on purpose now counts against `routing.bgp.maxUnavailable`.
