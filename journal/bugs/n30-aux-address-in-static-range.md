# N30: a container got an `--aux-address` inside a static reservation

A model acting as a tester found it. `docker run --ip` returned the router's address.

**Cause.** Reservations cannot nest, so the driver reserved nothing and reported success.

**Fix.** It refuses the network, and says what to change.

**Test.** `TestDockerUsesTheAddressPlan`.

**Cost.** The operator must split the static reservation. Splitting it automatically takes several changes of the plan, between which its addresses would be free.
