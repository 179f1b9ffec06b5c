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

The most likely mistake is a correct list of the wrong thing: containerd's on a network that Podman also uses, or names instead of IDs. So a named runtime needs its networks named too, a runtime's list covers only 64-digit IDs, and a plain list must match at least one allocation.

## The default

Collection was first off until a runtime was named, so a default installation kept every leak of every reboot.

| Option | Result |
|---|---|
| Release all CNI allocations of an earlier boot | Not built. Podman and Nomad repeat ADD with the same ID and expect the same address. |
| Trust the first socket found | Not built. Docker installs containerd on hosts whose CNI network belongs to Podman. |
| Assign a network to the runtime that lists one of its containers | Not built. Wrong when two runtimes share a network. |
| Identify the runtime from the plugin's parent processes | Not built. It adds work to every ADD, and wrappers hide the runtime. |
| Record, per allocation, the socket that listed it | Chosen. Losing the record can only leak. |

With a mock CRI server, the held count equals the live count after each of 50 reboots, and two containers of other runtimes on that network keep their addresses. A test with containerd recovers one lost DEL. At the one-minute interval, up to a minute of starts would be unobserved at a crash, so a new allocation triggers a list within 5 s. A leak from inside those 5 s needs a named runtime or `ringlet gc`.

A runtime whose state was deleted omits containers that still run, so an address is also kept while any process's namespace has it. The sockets are relative to the runtime directory's parent, so a daemon in a temporary directory never contacts the machine's runtimes.
