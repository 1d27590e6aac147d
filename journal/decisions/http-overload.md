# Shedding HTTP overload

A coordinator past its capacity sent late answers and no 429. The queue was in the kernel's socket buffers, where no timestamp
sees it: a deadline starts when the request is read, so each request looked fresh to the scheduler's admission control.

## Design

An empty task probes each queue: the I/O thread or the parser pool, and the event loop. Once waits have been long for several
probes, a query is refused unparsed if the wait exceeds a fifth of its deadline. A fixed threshold was rejected because it would
refuse bulk callers with 30 s deadlines, so `deadline_ms` is read from the ends of the body. One wait counts for at most 20 ms,
so a single pause refuses nothing.

## Measurements

One coordinator pinned to one CPU of a shared 32-vCPU guest (load average 9 to 37), 4 intake nodes, 3 rule workers, 1 µs of
stand-in cost. An open-loop Poisson generator with up to 6,000 connections sent screens with 150 ms deadlines; 4 s of each 6 s
count. The CPU was not exclusive, and the C2 compiler took up to 16% of it, so runs differ widely. The first two columns ran
alternately, and the third afterwards. The first is an earlier build, and all three have the previous query engine.

Each cell has the queries a second that were answered in time, then in parentheses those that were late, timed out or unanswered.
The rest got 429. "Unanswered" includes queries that were never sent because all 6,000 connections were busy.

| Offered a second | No shedding | An eighth of the deadline | A fifth (chosen) |
| --- | --- | --- | --- |
| 10,000 of 2 scans | 10,047, 9,836, 9,645 (0, 210, 402) | 10,047, 9,785, 10,031 (0) | 9,974, 10,047 (0) |
| 13,000 of 2 scans | 13,014, 13,014, 12,894 (0, 0, 120) | 12,622, 7,485, 10,525 (0) | 12,205, 12,866 (0) |
| 20,000 of 2 scans | 15,337, 11,069, 13,502 (4,666, 8,934, 6,501) | 9,542, 4,623, 4,920 (0, 39, 0) | 17,078, 12,280 (0, 15) |
| 5,500 of 10 scans | 4,232, 2,093, 5,534 (1,302, 3,440, 0) | 5,435, 5,014, 3,263 (0) | 5,534, 5,468 (0) |
| 11,000 of 10 scans | 13, 56, 0 (all others) | 4,836, 5,618, 3,749 (0, 7, 9) | 8,182, 7,361 (0) |

With a fifth, the 99th percentile of a refusal was 29 to 179 ms. The cost is some refusals just below capacity: 1% and 6% at 13,000.

## What failed

- **The age of the current probe alone**, with the gap between probes counted as idle time. An I/O thread writes its replies in
  that gap, so a saturated thread looked partly idle. With fast accepts it answered nothing in time at 20,000 a second. The
  previous probe's wait now counts too.
- **Netty's 16 accepts a poll.** New connections waited in the backlog, and the 99th percentile was 4 s.
- **Stricter thresholds.** An eighth and a fourteenth refused queries that would have been in time, probably because short queues
  mean small batches.

## The bound

A refusal costs a read, a write and the parse of the headers: about 25 µs here by the threads' CPU times, against 50 to 70 µs for
answering two scans. At twice the capacity, a cost ratio r leaves (1 - 2r) / (1 - r) of the capacity for answers, so 90% needs r
below 0.09. Screens of one or two scans cannot reach that while refusals share a core with the answers.

## With the second engine

One coordinator of half a core (`cgroup`), on an eight-core machine with the benchmark's HTTP caller, deadlines of 150 to 300 ms and 1 µs of stand-in cost. One run of
each size stepped through the rates, 7 s each, of which 5 count. Cells are queries a second: answered in time, refused, and timed out.

| Offered | 2 scans | Offered | 16 scans |
| --- | --- | --- | --- |
| 3,035 | 3,035; 0; 0 | 734 | 734; 0; 0 |
| 3,991 | 3,641; 341; 9 | 1,125 | 1,084; 41; 0 |
| 6,028 | 2,649; 3,270; 107 | 1,891 | 961; 885; 43 |
| 8,013 | 1,549; 6,243; 220 | 2,252 | 1,185; 1,037; 30 |
| 10,026 | 687; 9,011; 326 | 2,998 | 1,230; 1,702; 65 |

Screens of 16 scans keep 89% of the capacity or more up to 2.7 times it. Those of 2 scans keep 43% at 2.2 times, as the bound above predicts for r near 0.3.

On a busier host they **collapsed** at 2.2 times, with or without forwarding: 54 and 406 answers a second. Once refusals are late, the caller closes each connection at its deadline, so every request also costs an accept and
a close, and 45% of the I/O threads' time was in the kernel. Refusing at a tenth of the deadline kept refusals prompt to 8,000 a second, but answered only 260. Pausing accepts while the
queue is long answered 1,330 there and 928 at 12,000, but timed out the rest and lost queries below capacity. Neither was kept.
