# N560: new CIDRs stayed unannounced after BIRD's netlink socket overflowed

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** While BIRD installed 20,000 routes, it missed the CIDRs that its host received, until its next scan up to 60 s later.

**Cause.** The kernel notifies BIRD of BIRD's own routes too. They overflowed the socket's default buffer.

**Fix.** Both configurations set `netlink rx buffer` to 256 MiB. A shorter `scan time` was rejected, because each scan reads all routes and blocks BIRD.

**Test.** `TestBIRDLearnsACIDRThatFollowsABurstOfRoutes` adds 20,000 routes and a CIDR while BIRD is stopped.

**Cost.** The kernel uses that memory only for unread notifications. The option needs BIRD 2.0.9.
