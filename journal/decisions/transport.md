# Transport: event loop, dead connections and TLS

## The event loop

Failure detectors run on timers, so after a stall a timer must not fire before the input that arrived meanwhile is read.
Netty's own loop runs its timers after each poll, even if the thread stalled for 300 ms since that poll. The loop
therefore drives Netty's `ManualIoEventLoop` and keeps its own timers: a due timer waits for one more poll if the last one
may be over 2 ms old. It waits only once, so a saturated loop cannot starve its timers.

## Dead connections

After a partition heals, TCP's exponential backoff keeps a connection silent for about as long as the partition lasted.

| Option | Assessment |
| --- | --- |
| Heartbeats | Not built. They wake idle nodes, grow with coordinators times workers, and close the connections of a process that is only paused |
| **`TCP_USER_TIMEOUT` of 1.5 s, then reconnect every 250 ms at most** | No traffic. A paused process keeps its connections, because its kernel acknowledges. Linux only |

Milliseconds from the end of an outage to the first reply, with one ping every 10 ms, and one trial for each cell. The
outage was the loopback interface of a private network namespace going down. That backs established connections off as
a silent partition does, but fails a new one at once; a dropped SYN can add the connect timeout of 1 s.

| Outage | 0.7 s | 1.3 s | 2.2 s | 4 s | 7 s | 8.3 s | 14 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Default TCP | 24 | 490 | 1,344 | 2,403 | 6,340 | 5,065 | 12,937 |
| With the timeout | 766 | 212 | 533 | 68 | 198 | 47 | 268 |

The disconnect was reported after 1.6 to 2.0 s. Outages below that behave alike in both rows, by the phase of the backoff.

## TLS provider

CPU of a server process that answers screens of two scans with a fixed result, over three runs in which the variants ran
at the same time. The machine was loaded (load average 70 to 140 on 32 cores), so only large differences mean anything.

| | Plaintext | JDK | BoringSSL |
| --- | --- | --- | --- |
| One connection and one request, connections 7 to 21 of a new JVM | 6 to 7 ms | 35 to 38 ms | 13 to 15 ms |
| A screen, at 500/s in the first 10 s | 352 to 443 µs | 481 to 571 µs | 374 to 488 µs |
| A screen, at 500/s once warm | 62 to 113 µs | 111 to 126 µs | 109 to 132 µs |
| A screen, at 20,000/s once warm | 4.7 to 5.1 µs | 4.7 to 7.2 µs | 4.8 to 7.1 µs |

I expected BoringSSL to win on records, and it does not once the JIT has compiled the JDK's intrinsics. It wins on
handshakes: about 8 ms above plaintext against 30 ms. Handshakes run on the event loop, and a restarted worker does one
with every coordinator while its code is cold. So nodes have BoringSSL, and the client artifact keeps the JDK's provider
and no native TLS dependency. With C1 only, the JDK's provider took 25 µs for each screen at 20,000/s, against 10 to 11 µs
in plaintext.

## Buffers

- A large frame is charged to a shared budget as its bytes arrive, and is dropped when that runs out. Reserving its
  announced length would let a stalled sender hold the budget, and waiting for room would block the pings behind it.
- The first send buffer had one limit of 16 MiB for each peer. A 17 MB rule export then made the screens behind it drop
  until their hedge. Large and small frames now have separate limits.
