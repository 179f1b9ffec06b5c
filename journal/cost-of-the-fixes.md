# What the bug fixes cost in speed

Commit a80d4a5 and a later commit ran alternately, three times each, on 8 cores of a virtual AMD EPYC machine. Each bug's file has its costs in availability.

## Allocation, ADD and DEL

`benchmark-local --suites socket,attach --held 600 --running 600 --rates 500 --attachers shipped`, in ms:

| | a80d4a5 | e6bf871 |
|---|---|---|
| Allocation, one caller, p50 | 0.46, 0.40, 0.38 | 0.50, 0.45, 0.47 |
| Allocation, 64 callers, p50 | 1.48, 1.19, 1.12 | 1.45, 1.32, 1.38 |
| ADD in a burst of 500, p50 | 4.8, 3.8, 4.3 | 3.9, 3.9, 4.6 |
| The same, p99 | 7.0, 5.7, 6.5 | 6.3, 6.0, 7.9 |
| DEL in a burst of 500, p50 | 95, 71, 75 | 105, 73, 120 |

Each commit now checks more of the data directory, and the log counts changes.

The same comparison later, on a machine on which a80d4a5 was slower too:

| | a80d4a5 | 89e5495 |
|---|---|---|
| Allocation, one caller, p50 | 0.44, 0.49, 0.40 | 0.61, 0.55, 0.58 |
| Allocation, 64 callers, p50 | 1.42, 1.60, 1.22 | 1.78, 1.68, 1.63 |
| ADD in a burst of 500, p50 | 5.2, 5.4, 5.3 | 8.7, 8.3, 5.7 |
| The same, p99 | 8.6, 8.9, 8.7 | 18.0, 13.8, 9.6 |
| The same, % over 10 ms | 0.4, 0.2, 0.2 | 32, 22, 0.4 |
| DEL in a burst of 500, p50 | 154, 95, 91 | 233, 243, 345 |

The slower ADD and DEL were a bug, [N344](bugs/n344-work-per-running-container.md). Its file also explains why an allocation makes 3.0 requests to the disk instead of 2.1.

After that fix, on an idle machine:

| | a80d4a5 | ce7dadc |
|---|---|---|
| Allocation, one caller, p50 | 0.38, 0.39, 0.39 | 0.53, 0.50, 0.46 |
| The same, p99 | 0.70, 0.73, 0.75 | 0.88, 0.94, 0.62 |
| 64 callers, thousands of requests a second | 51.5, 47.2, 45.9 | 38.0, 42.3, 44.3 |
| The same, % of allocations over 10 ms | 0, 0, 0 | 0.16, 0, 0.01 |
| 64 polled callers, % over 10 ms | 0, 0, 0 | 0.27, 0.43, 0.44 |
| The same, maximum | 8.6, 8.6, 6.8 | 13.6, 20.4, 20.1 |
| ADD in a burst of 500, p50 | 4.2, 4.5, 4.8 | 5.0, 5.4, 5.2 |
| The same, p99 | 6.4, 6.7, 9.1 | 8.3, 8.3, 8.2 |
| The same, % over 10 ms | 0, 0, 0.6 | 0, 0, 0 |
| DEL in a burst of 500, p50 | 80, 80, 72 | 79, 126, 75 |

The late allocations are [N381](bugs/n381-gated-releases-pause-requests.md). After its partial fix:

| | a80d4a5 | 5b790bc |
|---|---|---|
| Allocation, one caller, p50 | 0.42, 0.42, 0.39 | 0.48, 0.46, 0.50 |
| 64 callers, % of allocations over 10 ms | 0, 0, 0 | 0, 0.12, 0 |
| 64 polled callers, % over 10 ms | 0, 0, 0 | 0, 0.08, 0 |
| The same, maximum | 6.2, 9.2, 8.3 | 7.5, 22.5, 8.5 |
| ADD in a burst of 500, p50 | 3.9, 4.7, 4.3 | 5.0, 5.3, 5.2 |
| The same, p99 | 5.8, 6.7, 6.8 | 8.2, 8.1, 8.1 |
| The same, % over 10 ms | 0, 0, 0 | 0, 0, 0 |
| DEL in a burst of 500, p50 | 65, 72, 75 | 176, 105, 75 |

An earlier run, on 6318e52, had a median DEL of 2.5 s. That was N192, which no test had shown.

## The gate

`benchmark-local --suites gate --duration 500ms`, without fork loops. The second run of a80d4a5, and the first and third of bab871e, waited for the machine's processors.

| | a80d4a5 | bab871e |
|---|---|---|
| Late starts with recorded namespaces, % | 0, 0.8, 0 | 96.8, 96.6, 96.6 |
| Late starts without them, % | 0, 0, 0 | 15.8, 3.8, 12.4 |
| Static restart without them, median ms | 20, 37, 21 | 352, 186, 237 |

The first row is N236. After its partial fix, one run on a busy machine had 0.2%, but only because the benchmark's conntrack table is empty. The other rows come from the search for namespaces that only a descriptor keeps (K11, N186). A static restart needs that search if no scan has found its predecessor, so that row remains. The late starts came from scans that waited for it without need. Late starts without recorded namespaces, in %, from one run each on 3 cores:

| | No fork loop | 3 fork loops |
|---|---|---|
| a80d4a5 | 0 | 0.6 |
| 4258a34 | 9.4 | 20.2 |
| A private holder counts as found (a wrong guess) | 11.8 | 13.6 |
| No scan waits (a claim could then be refused) | 0 | 14.6 |
| A scan waits only for a request (kept) | 0.4 | 2.2 |

## A fleet

`waves-75` with 600 daemons on all 32 cores, seeds 7301 to 7303:

| Mean per daemon | a80d4a5 | db57a36 |
|---|---|---|
| CPU, % of a core | 1.10, 1.12, 1.18 | 1.54, 1.56, 1.60 |
| Sent, kB/s | 4.4, 4.5, 5.1 | 5.4, 5.6, 6.0 |
| Resident memory, MB | 27.0, 27.0, 26.8 | 28.3, 28.5, 28.6 |

Late starts in the worst 10 s were 2.9%, 1.1% and 3.5% before, and are 2.3%, 10.8% and 7.3% now. One smaller run suggests that about half of the added CPU time is for the change counts of [N41](bugs/n41-snapshot-forgets-allocations.md).
