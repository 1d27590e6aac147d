# Reconnecting callers collapsed an overloaded HTTP server (K52, and one cause of K53)

**Found by** the runs in [http-overload.md](../decisions/http-overload.md).

**Cause.** A caller that times out closes its connection and opens another. The server set up every such connection, and parsed and served every request in it, oldest first,
although its caller had left. A deadline started only when the request was read, so a request that had expired in its socket looked fresh, and its answer was late.

**Fix.**

- The server uses epoll where it can, and reads each request's age from `TCP_INFO`. That age counts against the deadline.
- It drops a request that has waited for 50 ms if its caller has closed the connection.
- `AcceptQueue` sets up 16 new connections for each poll, or one while polls are over 20 ms apart. The newest go first. None is refused, and the oldest go first after 1 s.

**Measured** on one coordinator pinned to one CPU of a shared machine, with one node of each other role on a second CPU. An open-loop generator sent screens of 2 scans with deadlines
of 150 ms for 6 s at each rate, and closed a connection after 200 ms. Cells are the range over the last 5 s, in queries a second.

| Offered | Answered before | Timed out before | Answered after | Timed out after |
| --- | --- | --- | --- | --- |
| 10,000 | 0 to 305 | 9,379 to 9,593 | 4,771 to 9,257 | 0 to 124 |
| 20,000 | 0 | All | 3,088 to 4,881 | 10,407 to 11,361 |

A second measurement used another generator, and pinned the other nodes to one CPU. The host's load average was about 45. Cells are the mean of one run's last 5 s.

| Offered | Answered before | Timed out before | Answered after | Timed out after |
| --- | --- | --- | --- | --- |
| 6,000 | 6,000 | 0 | 6,015 | 0 |
| 10,000 | 604 | 8,520 | 9,090 | 94 |
| 15,000 | 8,452 | 378 | 5,834 | 2,304 |
| 20,000 | 0 | All | 7,530 | 2,097 |

**Open.** At 20,000, a tenth to over half of the callers still time out instead of getting 429, probably because their new connections cost the CPU that the refusals need. `LoadShedderTest` has the
expected failure, on a modelled thread without the accept queue.

**Tried for that (N47): refusing queries while connections wait.** The shedder added the oldest wait in the accept queue to its delay, so that the thread's time went to new connections and their refusals.
Two alternating runs each, with the coordinator on one CPU of a shared machine, gave these queries a second.

| Offered | Build | Answered | 429 | Timed out |
| --- | --- | --- | --- | --- |
| 14,000 | Present | 4,298 and 8,774 | 2,365 and 4,603 | 7,280 and 672 |
| | Changed | 1,237 and 974 | 11,208 and 11,624 | 1,331 and 1,203 |
| 20,000 | Present | 3,810 and 6,233 | 1,865 and 798 | 13,666 and 12,862 |
| | Changed | 143 and 0 | 14,639 and 12,232 | 5,349 and 4,824 |

It turns most timeouts into refusals, but answers almost nothing, so it was not kept. Refusals and new connections alone fill the core at these rates, as [the bound](../decisions/http-overload.md#the-bound) predicts.
No connection was refused in any of these runs, so a tester's lead that a coordinator refused connections under overload did not repeat. The server closes those beyond its limit of 10,000.

**What failed.** The first version also gave the earlier arrival time to the token's rate limiter, which refuses a time that is a second behind another connection's.

**Tests.** `AcceptQueueTest`, and `SocketBacklogTest` on real sockets.

**Cost.** One `getsockopt` for each request and each connection. A new connection to a saturated server can wait about 1 s. After a pause, an expired request gets 504 instead of a late answer.
