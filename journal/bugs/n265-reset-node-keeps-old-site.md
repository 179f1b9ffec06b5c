# N265: a node that was reset joined its former site

**Found by.** Two models that acted as testers, on the unchanged chart.

**Symptom.** After `leave` and `reset`, a relabelled node joined as a new host in the site of its old label. So did a node whose daemon set its state aside, as with another machine's data directory.

**Cause.** The agent's saved site outlives the daemon's state, and always overrode the label.

**Fix.** The agent passes the label to the daemon, which alone knows whether it keeps its state. A state keeps its site, and a new host joins that of the label. While the label is unknown, a new host does not start. The agent saves the site that the daemon reports.

**Failed attempts.** Reading the label only on a node without a state file missed a state that is set aside, and kept the old site if the API server did not answer. Reading it whenever the machine ID had changed made the daemon refuse its own state after `adopt-state`.

**Test.** `TestResetNodeJoinsTheSiteOfItsCurrentLabel`, `TestResetNodeAvoidsItsFormerSiteWhileTheAPIServerIsThrottling`, `TestNodeWhoseStateIsSetAsideJoinsTheSiteOfItsLabel`, `TestAdoptedStateKeepsItsSiteOnARelabelledNode`.

**Cost.** A node that has lost its state waits for the API server, as a new node does, unless the value `site` is set or its agent has already read the label.
