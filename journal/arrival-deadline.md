# A deadline from a request's arrival

## Problem

In a mass failure, refusals took up to 3.1 s, although the daemon gives up after 1.5 s. The deadline began when the handler ran, and on a starved machine a request waits long for that. A pause had the opposite fault: a request that was waiting when its host was paused was refused at the moment of the resume.

## Options

| Option | Result |
|---|---|
| The kernel's timestamp | A Unix stream socket has none. |
| A timestamp from the client | Not built: exact, but only for our own clients. |
| A thread that only polls the sockets, or a permanent ticker | Not built: a wake-up for each request, or idle CPU time. |
| **A probe that runs only while requests do** | It queues behind the runnable goroutines every 50 ms. Whatever is read after it has run arrived after it was due. A second without any activity is a pause. |
| The same, and as much slack for the reply as the request waited (e9ef554, removed in 5d4bf56) | See below. |

## Measurements

A daemon with a full block shared one core with 30 busy loops, on a noisy machine. The early refusal of an isolated host was disabled in all three builds, since it hid the fault in our first comparison. Each cell has five alternating runs: the range of the slowest refusal in seconds, and then the earliest refusal of all.

| Requests | From the handler | **From the arrival** | With slack for the reply |
|---|---|---|---|
| 500 in 1 s, new connections | 1.67–2.07; 1.50 | 1.52–1.55; 0.93 | 1.52–1.58; 0.18 |
| 700 in 1 s, new connections | 2.12–2.47; 1.50 | 1.54–1.86; 0.70 | 1.52–1.90; 0.37 |
| 500 at once, new connections | 2.13–2.63; 1.50 | 1.73–1.89; 1.49 | 1.50–1.65; 0.75 |
| 500 at once, open connections | 2.02–2.38; 1.50 | 1.56–1.76; 1.50 | 1.50–1.55; 0.81 |
| Runs with a refusal over 2 s | 17 of 20 | 0 | 0 |

We expected the replies to need that slack. They did not, and it only made requests give up sooner, which risks needless refusals.

## The floor

A refusal costs 100 to 160 µs of CPU time on a new connection. With 1,000 requests in 1 s and 60 busy loops, that alone exceeds the daemon's share of 2 s. The slowest refusals then took 3.0 to 5.0 s with the slack, and 2.6 to 4.5 s on cc51cfe. Only the plugin's own clock keeps the promise there.

## On 1,800 daemons

In one run of the mass failure, 122 of 2,194 refusals still took over 2 s, up to 2.36 s. All were on two resumed hosts whose event loops did not respond. The probe cannot see how late an idle server reads its first request, which may be the cause. Giving up 150 ms sooner would have covered most of them, but other starts on that machine succeeded after up to 1.7 s, so we left the deadline.

A later run with real power losses had 76 refusals over 2 s, up to 2.74 s, and 67 of them had waited for the verification after a reboot. The event loop refused after 1.5 or 1.6 s, but when it was late, the request's goroutine waited until 1.7 s. Most replies then took another 300 to 550 ms. The goroutine now ends each wait sooner:

| Wait | Event loop, before and after | Goroutine, before and after |
|---|---|---|
| Verification | 1.6 s, 1.15 s | 1.7 s, 1.2 s |
| Space | 1.5 s, 1.45 s | 1.7 s, 1.5 s |
| Namespace scan | | 1.7 s, 1.5 s |
| Sync | | 1.8 s, unchanged |

We rejected 1.2 s for space, because on resumed machines most grants arrive after 0.9 to 1.5 s. A request whose verification has ended by its timeout is served without the event loop. These timeouts follow from the delays of that run; its slowest replies, about 1 s late, would still miss 2 s.

The queue for space is not what delays the event loop. On a single host with a full block, 350 waiting requests cost 101, 105 and 88 ms of CPU time, and 3,500 cost 337, 268 and 333 ms.

## Inbound handshakes

After the power loss, the first 21 daemons to start each completed 300 to 1,041 TLS handshakes only to reject the link, and one of them gave the slowest refusal. Local requests queued behind the handshakes' goroutines. Now two inbound handshakes compute at a time, and further connections wait in the kernel's backlog.

A transport with three processors shared one core with 20 busy loops, on a noisy machine. It received 1,000 dials in 1 s, and answered an echo on a Unix socket every 20 ms. Three alternating runs:

| | Without the limit | With it |
|---|---|---|
| Median echo | 32, 29, 74 ms | 8, 13, 10 ms |
| Slowest echo | 465, 356, 595 ms | 160, 137, 130 ms |
| Peak memory | 17, 18, 16 MB | 15, 16, 15 MB |
| Dialers that completed the handshake within 4 s | all | all |

Not built: closing the excess connections, or fewer than 256 slots, since slow dialers would then delay the others. We suspected that dialers retry a full peer every 800 ms, but a member whose dial was accepted and then rejected already waits 3 s.
