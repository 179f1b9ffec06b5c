# N700: `check --connectivity` failed on hosts with the manual's rule for Docker

A model acting as a tester found this on real daemons. It duplicates [N689](n689-docker-rule-admits-only-containers.md), which has the cause, the fix and the test.
