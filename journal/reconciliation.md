# Reconciliation with the runtime

## Problem

Allocations are durable, but after a reboot most containers return under new IDs without a DEL, and the standard CNI plugins do not forward GC. The daemon needs the runtime's own list, within a budget of 30 MB resident.

## The CRI client

Two minimal programs were run alternately, three times each. Start time is the median of 200 executions.

| Client | Executable | Resident at start | Start time |
|---|---|---|---|
| `grpc` and `k8s.io/cri-api` 0.36 | 15.8 MB | 9.9, 9.8, 9.9 MB | 8.8, 8.5, 8.7 ms |
| `net/http` with unencrypted HTTP/2, and `protowire` | 8.5 MB | 5.4, 5.4, 5.3 MB | 6.0, 5.8, 5.8 ms |

The generated client costs 4.5 MB and 2.8 ms in every daemon and command, whether or not collection is configured. The call needs one field of one message, so the second was chosen, and it is tested against containerd. A child process would keep the memory out of the daemon only as a fourth executable; it was not built.

## Races

A list is already old when it is applied. Comparing timestamps between the command and the daemon fails if either is paused, so the collector lists the allocations first, with their revisions, then reads the runtime's list, and releases only unchanged revisions. Revisions restart with the daemon, so a batch also carries a random instance name.

That does not cover a container that has its address but is not listed yet, nor a plain list taken before the command started. Only an age can: the default of 5 minutes exceeds the kubelet's limit for starting a sandbox.

## The wrong list

The most likely mistake is a correct list of the wrong thing: containerd's on a network that Podman also uses, or names instead of IDs. So collection is off until the operator names the runtime and its networks, a runtime's list covers only 64-digit IDs, and a plain list must match at least one allocation.
