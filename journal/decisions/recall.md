# Recall

## Problem

After a ban, users want the parcels that have already cleared. A sweep holds every row on a coordinator, so it stops at 2 million. A recall
must read a hundred million, count each once (P5) from a read quorum (P8), and leave the intake nodes to the screens.

## Decisions

- **Slices, not cursors.** A cursor is valid on one replica only, and page boundaries differ between replicas. A slice is a range of whole
  seconds, or a partition by key of one crowded second, that a replica cuts from its index. Any replica can read it, so late binding moves a slow
  replica's work, and a failure costs one slice.
- **One list and a digest.** If they differ, a quorum sends its keys and candidates, and the coordinator unites them. The listing replica
  removes duplicates first: two replicas that both store a resent row twice would otherwise agree on a wrong count.
- **One join.** A candidate is joined under the pinned version, and the delta gives its verdict under every earlier one
  ([version-rebase.md](version-rebase.md)). Workers therefore need no old version, and a preview is a delta with one unpublished version more.
- **The filter moves to the coordinator** when the delta's bytes outweigh the rows that it removes from a slice. The weights are estimates;
  the two placements were not timed against each other.

## Rule changes during a recall

- **Workers hold 64 versions**, so a recall's joins stopped after 6.4 s at ten changes a second, whoever had sent it. A part now moves its
  joins to a recent version. A second delta translates the verdicts back, so the result keeps its version and no row is read again.
- **A rebased recall** keeps its candidates with their scores and verdicts, and filters all rows again. It used to start from nothing.
- **No algorithm without an index of the rows can deliver the newest version** if changes come faster than one reading of all rows, since
  every row must meet the last change. Only the order of one Java client demands that. HTTP and the gateway therefore send unordered
  recalls, and a Java caller can ask for one. The default stays ordered, because P4 promises it.

With 52 million rows, a change every 100 ms and 1,000 screens a second from the same client, an unordered recall took 13.1 s and one through
the gateway 13.9 s. An ordered one timed out at 60 s. No screen missed. One run each.

## A fast clock hid confirmed rows

`random-faults --seed 5000148` broke P8 at e17136f, and later passed only because the timing had shifted. Seed 5001920 did so at a81ecfe, as 1 of 3,000.
A recall without `from` let each replica start at its own wall time less the retention. `RetentionWindow` tolerates a step, but not a clock that is
wrong at the start of the process. In a trace of the first seed, a replica restarted 3.6 h ahead, skipped its 260 rows, and answered `COMPLETE`.
A sweep was safe, because it has a `from` and such a replica refuses it.

Such a recall now starts at the replica's purge watermark, which needs a full retention of uptime too ([scan-recovery.md](scan-recovery.md)).
Both seeds pass with that change alone. The options that were not built:

| Start | Why not |
| --- | --- |
| By the coordinator's or the caller's clock | That clock can be fast too |
| Refuse if the replica has rows before its window | It nearly always has some, since it purges whole segments |

The cost is that the recall also reads expired rows that await their purge: normally up to a sixteenth of the retention plus the grace, and more on a
replica that was down or has copied its rows. Where the watermarks differ, the quorum unites its lists. That cost was not measured.

With this fix and that of seed 5000071 ([scorer-isolation.md](scorer-isolation.md)), 6,000 seeds from 5000000 have no safety violation. Three fail the
liveness check: in 5002151, 5003295 and 5004075, one lookback sweep gets `OVERLOADED` after the faults. They were not traced.

## Roofline

A row has about 200 bytes in 14 fields, of which 65 to 120 are names and description. An estimate for a core of 3 GHz:

| Step | Bound | Share of an intake node's samples |
| --- | --- | --- |
| Read, one copy, checksum | 50 ns | 14% |
| Locate the fields: a chain of 14 dependent loads | 40 ns | 13% |
| One pass over the text, at 3 cycles for a byte | 65 to 120 ns | 20% |
| About eight terms, their filter probes, and the bounds | 80 ns | 23% |
| Key set and row headers | 25 ns | 9% |
| Event loop and writes, mostly for the screens | | 17% |

That is about 3.5 million rows a second. The measured 1.0 to 1.5 million are a third of it, and the profile is flat.

## Changes

The first figure was 0.6 to 0.7 million rows for each CPU second, on nodes with two cores. The following are for nodes of half a core. They are
consecutive runs of each build, not alternating ones, and the first four are from a shared machine.

| Change | Million rows for each CPU second | Input |
| --- | --- | --- |
| None: the filter ran under C1 | 0.56 to 0.59 | Generated, cached |
| C2 for the row path | 1.02 to 1.10 | The same |
| One read buffer, and key probes in batches | 1.22 to 1.36 | The same |
| Trigram filter before the tokenizer, and field offsets in local variables | From 0.71 to 0.83, to 1.15 to 1.34 | Real text, cached |
| Direct I/O for ranges that the page cache lacks | From 0.69, 0.89 and 0.99 in the first three recalls, to 1.12 and 1.47 in the first two | Generated, uncached |
| Recalls in the warm-up; removed again | 1.07 in the first recall, against 1.12 | The same |

- **Wrong guess: the parser's copy.** It was 38% of the first profile, and is about 2% in one without safepoint bias.
- **The page cache was a cost.** Large commits bypass it, so a first recall reads the disk. The kernel's read-ahead of 8 MiB then also loaded
  the neighbouring slices, which other replicas serve. `read` was 30% of the samples, and the direct read is 10%.
- **The trigram filter** serves up to 64 phrases of a kind. A larger change is tokenized as before, and so is a field with `&` or other than ASCII.

## Verification

Five AMD EPYC virtual machines with TLS. Eight intake nodes in two groups ran on four machines of four cores, each node under a `cgroup` limit of half a
core. The fifth had a coordinator and a catalog replica of one core, four rule workers of half a core, and the clients. There was no stand-in cost.

The cluster held 52 million scans of one hour, none of them in the page cache, and 20,000 rules. The change added 20 rules, with at least
one of each generated kind. Another client sent 1,000 screens a second, with Poisson arrivals and a deadline of 150 ms. A rate is the rows divided by the CPU time of all
intake processes, less what the screens alone take; the figure in parentheses leaves that in. The runs went Java, HTTP, command line, three times.

- **Generated:** `ScanGenerator` with the new seed 7301; 0.095% of the rows are listed. The build had the recalls in its warm-up.
- **Real text:** seed 7302, with all shippers and half of the consignees from a public sanctions list, and descriptions from the Harmonized System,
  cut to 60 characters; 0.069% are listed. The trigram filter was profiled on another sample of the same two lists. Commit 944e05c.

| Input | Interface | Time, s | Million rows for each CPU second | Screens missed |
| --- | --- | --- | --- | --- |
| Generated | Java | 18.7, 17.2, 19.4 | 1.07 (0.92), 1.29 (1.10), 1.25 (1.05) | 0 of 59,747 |
| | HTTP | 15.6, 15.3, 14.5 | 1.45 (1.23), 1.44 (1.23), 1.52 (1.29) | 0 of 50,085 |
| | Command line | 19.7, 18.8, 17.1 | 1.20 (1.01), 1.37 (1.14), 1.48 (1.23) | 0 of 60,541 |
| Real text | Java | 18.1, 17.9, 15.7 | 1.04 (0.91), 1.13 (0.97), 1.31 (1.12) | 0 of 56,079 |
| | HTTP | 16.9, 15.7, 15.9 | 1.24 (1.06), 1.28 (1.10), 1.30 (1.11) | 0 of 52,733 |
| | Command line | 18.1, 17.2, 21.5 | 1.16 (1.00), 1.26 (1.07), 1.04 (0.89) | 0 of 61,084 |
| | Gateway | 20.7 | 1.09 (0.93) | 0 of 22,253 |

Every run counted exactly 52 million rows, and listed the parcels that the checker's naive matcher finds. The screens' p99 was 23 to 58 ms, and
22 to 39 ms without a recall. **T15 holds in every run, but by only 4% in the worst two.** The first recall of a process also pays for its compilation.
On an earlier build without direct I/O, 13 of 29,140 screens missed at one moment of a first recall; that was not traced, and did not recur.

**The fleet was not run.** An hour of `larkspur` gives each intake node 360,000 rows to read. With that share, eight freshly started nodes took 2.4 s
at 0.39 million rows for each CPU second, and then 1.3 s at 0.91. So 15 s is likely, but not the rate: so few rows do not repay their compilation.

C2's default inlining on the intake nodes gave 0.92, 1.17, 1.30 and 1.21 million on the real text, which is no gain. Untried: a filter that reads a row in
one pass without `ScanFields`, and storing each row's trigram mask or its fields as columns.

## What failed in the first version

- The first version had both replicas read every row, and copied each page twice between two threads. Its run used a change with 1% candidates by
  mistake, which two join workers cannot finish in 60 s.
- Then the digest came from the index. On nodes of one core, which run only the C1 compiler, a row still took about 2.4 µs: 1.3 in the filter, 0.5 in
  the read and 0.5 on the event loop. Four recalls timed out at 60 s, and none of 241,000 screens missed.
- The next version filtered larger pages on the reading thread. It was first measured only with the C2 compiler, so the gain of each change by itself is unknown.
- The root applied a sweep's row limit to a recall's count. No test had enough rows to show that.
