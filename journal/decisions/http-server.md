# The HTTP server

## Problem

The API takes 64 MiB bodies and returns results of 2,000,000 rows, on a process whose event loop must not stall for
more than about 2 ms, and which must survive any caller with a token. `shunt gateway` needs the same API over a remote
cluster.

## Design

- **One path for the coordinator and the gateway.** Routes call `ShuntClient`. On a coordinator, that client reaches the
  coordinator through two in-process peers. Paging, the wait for `stored`, cancellation and deadlines are thus written
  once. It costs one extra protobuf encoding of each scan. Calling the coordinator directly was not built.
- **Threads.** Two I/O threads parse bodies of up to 16 KiB and write every response, 64 KiB at a time. Larger bodies
  go to two bulk threads.
- **No `HttpObjectAggregator`.** It buffers a body before the token is checked, and has no limit across connections.
- **An early refusal discards the body and keeps the connection.** Closing a socket with unread input resets it, and a
  caller that writes its whole body before it reads would see a broken pipe instead of the 413.
- **A hand-written reader over Jackson's streaming parser.** No value is ever skipped, so the schema bounds the nesting,
  and no type is coerced.

## What failed

Measured on 32 shared vCPUs, at a load average of 30 to 150 from other work. Single runs, unless a row says otherwise.

| Defect | Evidence | Fix | Afterwards |
| --- | --- | --- | --- |
| A byte limit does not bound memory | With a 512 MiB heap, a 58 MB body of one-letter strings ended the coordinator with `OutOfMemoryError`: 4 bytes of JSON become about 50 of heap | A limit on the strings in a document, derived from the heap | 413, and the coordinator stays up |
| Rule reads were unbounded | 24 concurrent reads of 200,000 rules ended that coordinator too, and so did 8 diffs | Rules stay encoded until they are written, a diff decodes only records that differ, and two versions are fetched at a time | Reads: 5 answered and 19 refused with 429. Diffs: all 8 answered within 4.2 s |
| Uploads could all lose | Four large bodies exhausted the budget together, and all four got 429 | A refusal releases its reservation in the same atomic step | Three got 429, and the fourth was read whole |
| A summary of over 64 KiB was cut off | A result with 5,000 rule counts was malformed. The unit test had many rows but no counts; the contract test found it | The buffer is cleared after a write, not before a fill | |
| A cold JVM | The first `screen` on each of three coordinators took 223 to 278 ms, and got 504 at a 150 ms deadline | `HttpWarmUp` | 30 to 35 ms, together with the node's own warm-up. The share of each was not measured |
| The first status stalled the fleet | It showed 13 of 14 idle nodes as slow, with round trips of 55 to 234 ms, while classes loaded on their event loops | Reports use no protobuf map, whose first use builds every descriptor, and each node builds one report before it is ready | 14 of 14 ready, also together with the node's warm-up |

## Monitoring

Status is pulled, because a heartbeat from 800 nodes to 50 coordinators would cost more than the queries. Probes go out
8 every 2 ms, since each may need a TLS handshake. One scrape of `/metrics/cluster` covers the fleet, so that workers need
no HTTP server. Per-second query counts live on the coordinators, not in the browser, so that a console opened during an
incident already has its first two minutes.

The observer that counts each query costs 39 to 42 ns of CPU for an answered query, 74 ns for a replanned one and 80 ns
for a missed one: three runs of 5,000,000 calls in a plain loop, not JMH. That excludes building a trace, which is
limited to five a second of each kind.
