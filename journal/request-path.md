# One request path

## Problem

The daemon and the simulator each had a request path, and the runtime integrations called the allocator directly. Answering a repeated PUT before the sync, rolling back unconditionally and skipping the verification each passed every test. A DELETE that timed out on a paused daemon freed the answer to the caller's next PUT in 22 of 40 trials.

## Callbacks

The daemon serves a request on its connection's goroutine; the simulator has only an event loop.

| Option | Result |
|---|---|
| Every request on the event loop | Not built. A large merge would delay allocations. |
| Blocking code, and coroutines in the simulator | Not built. It reads best, but each simulated crash leaves coroutines that someone must stop, in millions of schedules. |
| Callbacks over a driver with two waits, `Sync` and `Await` | Chosen (commit e9d0a91). The daemon's driver blocks and then calls back, so `Service` turns the same code into ordinary calls. |

## Abandoned requests

A caller closes its connection before it sends its next request. A release therefore reads the allocation's revision, polls the socket, and releases only that revision: the next request is either noticed or changes the revision. An allocation polls before it starts and after its sync, and rolls back durably.

An abandoned release is dropped, even if no request followed it, because a paused daemon cannot tell when it was sent. The caller saw no reply and must repeat it; collection covers Docker, which does not.

The old rollback compared revisions. A lookup changes none, so it could report an allocation that a timed-out PUT then rolled back, and two failing PUTs leaked. A table of the running requests of each ID now rolls back when the last one ends, unless any request reported the allocation.

Wrong guess: that this ordered everything. Once the simulator ran the real path, 2 of 30,000 schedules let a PUT wait for verification, be overtaken by an acknowledged DELETE, and allocate. A release now supersedes the earlier requests of its ID.

## Cost

Idle machine with 32 cores, builds alternating within each of three runs, 600 addresses held.

| Build | One caller, p50 µs | 64 callers, thousands/s | p99 ms |
|---|---|---|---|
| fdatasync + round trip | 241, 191, 203 | | |
| 4aa8a3e | 322, 299, 303 | 50.3, 54.5, 50.4 | 3.5, 3.1, 3.1 |
| The single path alone | 357, 307, 378 | 51.0, 51.2, 48.1 | 3.5, 3.5, 3.5 |
| With the sync deadline, the connection table and the release gate | 394, 361, 387 | 51.9, 49.8, 48.4 | 3.4, 3.4, 4.1 |

We did not find what makes the single path 8 to 75 µs slower. The polls were the first guess. In another set:

| Build | One caller, p50 µs | 64 callers, thousands/s |
|---|---|---|
| 4aa8a3e | 297, 316, 276 | 58.2, 52.5, 57.9 |
| Everything | 333, 371, 338 | 54.6, 52.2, 57.4 |
| Without the polls | 337, 375, 336 | 54.4, 52.3, 56.8 |
| `GOMAXPROCS=8` | 346, 365, 335 | 50.9, 48.9, 51.8 |
| Without sysmon's timer slack | 412, 418, 375 | 52.6, 49.0, 55.0 |

## The ceiling for 64 callers

The target is 100,000 requests a second with a p99 of 2 ms. Before building an epoll server, we timed two servers that only echo 150 bytes after a shared fdatasync, with no HTTP, allocator or mirror, against 64 Go callers.

| Server | Thousands/s | p99 ms | Callers on 4 processors: thousands/s | p99 ms |
|---|---|---|---|---|
| A goroutine per connection | 71.4, 70.8, 75.8 | 2.3, 2.2, 2.2 | 85.1, 87.2, 84.0 | 1.3, 1.3, 1.3 |
| One epoll reader, one writer | 66.0, 73.4, 72.6 | 2.2, 2.0, 2.2 | 79.0, 88.3, 86.5 | 1.7, 1.5, 1.5 |

Neither reaches the rate, and epoll gains nothing, so it was not built. The daemon is at about 75% of the first column. With the callers on 4 processors it did not speed up (48.7, 52.7, 45.9), so that gap is its own; a profile shows no single cause in the server: JSON takes 4% of its CPU time, the polls 3% and socket calls 18%.

## One implementation per job

| Job | Kept | Exception |
|---|---|---|
| HTTP server | fasthttp, also for Docker. A reader fills in the empty Host header of Docker 20.10, which had kept net/http. | None |
| Request framing | fasthttp | The plugin, for its [start-up](plugin-startup.md), and the benchmark's floor. Collection uses net/http for HTTP/2. |
| JSON | encoding/json | fastjson in the plugin, which the load generators share instead of jsonparser |
| Atomic writes | renameio | The store, which writes through an injected file system |

ADD took 4282, 4258 and 4318 µs, against 4028, 4052 and 4203 at 4aa8a3e. That includes the slower allocation above, and the plugin now identifies the container's namespace. Builds without renameio, without DEL's child process or without that identification started no faster on a busy machine, where copies differed by up to 500 µs.

## Limits

One run each.

| Input | 4aa8a3e | Now |
|---|---|---|
| 4,000 callers that do not read a list of 2,000 allocations | 1,653 MiB | 199 MiB |
| 4,200 more idle connections, then a PUT | Refused | Served |
| A CNI configuration of 16 MB | 3,947 MiB, 12 s | Refused in 10 ms |
| An import list of 6 MB of junk | 683 MiB, 24 s | Refused in 30 ms |

## Runtimes

**Docker.** The driver asked for MAC addresses only to tell a replay from a static claim. ipvlan refuses them, and an auxiliary address has none, so a second network "replayed" the first one's and then released it. The log makes replays unnecessary, so both capabilities are off and a held address is always refused. A second network with the same auxiliary address now fails at that address.

**DEL on a frozen disk.** A timeout inside the plugin is not enough: a process with a thread in a write to a frozen file system cannot exit, and the runtime waits for the exit. A child process writes the copy that survives a reboot.

**Bridge migration.** The new gateway's address added a route to the whole block, which beat the default route to other hosts' subnets. The test now runs the manual's own commands and pings between all containers after each.
