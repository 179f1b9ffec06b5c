# N265: a node that was reset joined its former site

**Found by.** A model that acted as a tester, on the unchanged chart.

**Symptom.** After `leave` and `reset`, a relabelled node joined as a new host in the site of its old label.

**Cause.** The agent's saved site outlives the daemon's state, and always overrode the label.

**Fix.** Before it starts a daemon on a node without a state, the agent reads the label again.

**Test.** `TestResetNodeJoinsTheSiteOfItsCurrentLabel`.

**Cost.** One request. If the API server does not answer within a second, the saved site still applies.

**Still open.** The expected failure for that is `TestResetNodeAvoidsItsFormerSiteWhileTheAPIServerIsThrottling`. Waiting for the answer would keep a node that has lost its state from joining during an outage of the API server, and was not attempted.

A second tester, also a model, found that the saved site also applies if the daemon itself sets the state aside, as with another machine's data directory. The expected failure is `TestNodeWhoseStateIsSetAsideJoinsTheSiteOfItsLabel`.

**Failed attempt.** The agent read the label whenever the Node's machine ID had changed. The new host then joined the right site, but after `adopt-state` had brought the moved state back, the daemon refused the new site and never started. That is worse, so the change was dropped. A fix needs the daemon to choose between the state's site and the label, which was not attempted.
