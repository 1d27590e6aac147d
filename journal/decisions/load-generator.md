# The load generator and its histories

## Problem

`larkspur` has 15 million scans and 57 million swept rows with its warm-up. Every row must be checked by identity, the generator must not pause, and little can be copied off the hosts.

## Histories

A scan is a pure function of a number that encodes its stream and microsecond, and its parcel is that number. The history stores the number and whatever differs from the predicted row, so the encoding is lossless and a wrong row survives it.

Measured on 38 s of `larkspur` with synthetic correct answers (1.52 million scans, 7.23 million rows), on 8 processors of a machine at a load average of 60 to 90:

| | 38 s | Scaled to 380 s |
| --- | --- | --- |
| Row keys alone, at 16 bytes (computed) | 116 MB | 1.2 GB |
| History files | 47 MB | 475 MB |
| Check on one thread, with the checker's parallel batches | 50 s | 8 min |

A profile gave 27% of that thread to decoding, which now runs ahead on other threads; that gain was not measured by itself.
Regenerating the queries from the seed would have removed about 10 bytes for each, which still leaves hundreds of MB. So a sole load host checks its own histories, and only the nodes' measurements travel.

## Hit rate under skew

With `key_zipf` 1.1 the busiest key has 13% of the scans and the 100 busiest have 58%, so rules on random keys give any hit rate but the configured one.
Values therefore come from two disjoint vocabularies, and a scan is made to match a rule with the configured probability. Hot-key flips take keys that fit within the hit rate, and the other hits shrink by their share.

The first version was wrong on 4 seeds of 30, and on seed 1 the hit rate was 10% instead of 2%: the generated word "TOV" is a legal form, so the rule "TOOLS TOV" matched every shipper of tools. The unit tests used one seed, and the demo showed it. Listed words now have endings that no legal form has, and a test covers 30,000 of them.

## False violations of P6

With a fixed grace of 2 s, a run at a load average near 100 reported four outcomes as too late, while its send lag reached 1.4 s. Each client's loop now measures its longest timer delay, and the grace became 250 ms plus that delay. A review cut it to 100 ms plus that delay; see [simulator.md](simulator.md#review-of-the-changed-checks).

A later run of `smoke` with two load hosts stopped one of them eight times for 400 ms, 2 ms apart. Its send lag reached 1.1 s, and 11,570 results had no violation. `TwoLoadHostsIT` covers the shards and the merge.

## One thread for a client and its driver

A driver on another thread can attach its callback after the future completed, and would then record two results out of their order of delivery: a false violation of P4. So the driver runs on the client's loop, and a second thread decodes rows and writes the file.

## Saturated hosts

Each node has its own session. Where the kernel groups tasks by session, the whole generator has the weight of one node, and on a saturated host it lags first: 239 ms at p99.9 at a load average of 88. The report warns of it. Leave the generator spare cores.

At 100,000 scans/s on `engine-overhead` (9 clients, 12 s after 12 s of warm-up, one run at a load average of 57), the generator used 2.9 cores, which is 29 µs for each scan. Its send lag was 0.3 ms at p50 and 400 ms at p99.9.
That run cannot tell the generator's own pauses from the host's, so the lag at this rate on an idle host is still unknown.

## Send lag beside the nodes

On 32 virtual CPUs with `throttle` limits, `rack-stampede` often had a send lag over 10 ms, although the generator used under one core. Each row is one run of 8 or 10 s.

| Scans/s | Setting | Page faults/s of the clients' threads | Their wait for a CPU, in cores | Send lag p99.9, ms |
| --- | --- | --- | --- | --- |
| 6,500 | ZGC with a heap that grows from 1 GiB | 10,400 | 0.33 | 12.8 |
| 6,500 | A pre-touched heap with a soft limit of 1 GiB | 0 | 0.74 | 9.8 |
| 8,500 | The same | 0 | 0.64 | 12.0 |
| 8,500 | Also nice −15 for the generator's session | 0 | 0.24 | 2.3 |
| 8,500 | **Instead, real-time priority for the clients' threads** | 0 | 0.01 | 5.0 |

- **Wrong guess: that page faults were the main cause.** Without a soft limit, ZGC did not collect once during the traffic, so every allocation touched a new page. Ending that saved a tenth of the generator's CPU, but most of the lag was time in the run queue. At 120,000 scans/s the soft limit made ZGC use 4 cores, so it was removed again; real-time priority was not measured without it.
- The session's weight also raises the user's shell, and outlives a killed run. A thread's priority ends with the thread, so that was chosen. Both need a privilege.
- A time slice of 100 µs (`sched_setattr`) needs none. It cut the mean wait for a CPU to a third of the nodes', and its effect on the tail was not measured. On coordinators and intake nodes it changed no latency.

Outside its traffic, such a run spends 12 s starting 99 nodes, 3 s on the first rules, 2 s on the audit and 3 s on the check. The first run of a new jar spends 15 s more on its class cache. None of these had a cheap gain.

## Stalls on a fresh virtual machine

With real-time priority, four runs of a slow rack still had a send lag of 13 to 67 ms at the 99.9th percentile, and one missed 19 screens in a single stall. The heap grew to 3.3 GiB before its second
collection. With a pre-touched heap and a minor collection every 2 s, none of the next 20 runs exceeded 10 ms. The two flags were not separated, and the runs did not alternate.

## Hundreds of clients, and HTTP callers

Two threads and a queue for each client do not fit 400 clients on a host, and rule out real-time priority. Clients now share an event loop for each 100 of them
or 12,000 scans/s. Each keeps its own engine, connections and history. At 7,150 scans/s on commit 104ecf8, the generator used 0.9 cores with 2 clients and 3.1 with 320,
at a send lag of 1.6 and 2.5 ms at p99.9.

- HTTP callers use Netty on the same loops, so that they have the same priority and clock as Java clients.
- One poller on each host reads `/health/ready` for all of them. 320 callers that each polled 24 coordinators would send more requests than the load does.
- Each `gateway` caller has the gateway's server and client to itself, but inside the generator's JVM. 320 more JVMs would not fit.
- P4's order of overlapping results is a promise of the Java client only, so the checker does not require it over HTTP.
- The simulator used to send the `per_rule_change` sweeps once for each client, which went unnoticed with two.
