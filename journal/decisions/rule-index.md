# The rule index

**Problem.** A worker matches each scan against 20,000 to 200,000 rules, holds dozens of versions in a small heap, and builds
each new one under a 0.5-core limit. Rules with only ranges or scores have no key to hash.

**Roofline.** A scan has about 70 characters of text in 10 tokens, and five exact terms. That is one pass over the characters
(about 300 cycles), a dozen filter probes and ten table probes: roughly 0.3 µs from the first-level cache. The benchmark reads
32,768 distinct scans, and about a fifth of its samples are the first touches of the scan and its strings.

## Structure

| Option | Outcome |
| --- | --- |
| One event-ruler machine per version | 335 ms to build, nothing shared, no token matching |
| A persistent hash trie | Not built: range-only rules would need a persistent spatial tree as well, with a pointer per node |
| **A static base that versions share, with a delta and deletion bits per version** | 0.48 ms per 20-rule change with merges, against 33 ms to rebuild. 50 versions took 1 MiB on a base of 2.7 MB. Chosen |

Each segment is a decision tree in one `int[]`: hash tables on the list conditions from most to least selective, then a k-d
tree in which every bound is one coordinate of a dominance query. The tree only selects candidates, and the exact conditions
decide, so hash collisions and clamping to 32 bits cannot change a verdict. With only range rules, a scan took 2.8 µs at
20,000 rules and 2.0 µs at 200,000 (one JVM each).

Soft gaps mean that any run of tokens can be a phrase. A Bloom filter of the phrases' prefixes ends a run at the first hard gap
that no rule continues.

## First measurements

The [last section](#figures-of-the-first-release) has a later table. Every run here shared the machine with other jobs (load average 59 to 137 on 32 vCPUs), and
iterations of the same code differ by a factor of two. Repeat them on an idle machine.

| T10 | Result |
| --- | --- |
| At most 1.5 µs per scan | Mean 1.51 µs, from 1.15 to 1.86: at the limit, under that load |
| 10 times faster than event-ruler | **Missed.** 3.1 times on parsed scans, 2.3 times with JSON parsing on both sides, and 6.8 times on parsed scans with 10% range-only rules |
| Built in 100 ms | 33 ms |
| At 200,000 rules, at most twice the time | 0.9 times with skewed scans, and 1.5 times with uniform ones |

The factor of 10 was set against 17 µs per event on a catalog in which 30% of the rules add numeric ranges. On the workload's
catalog few do, and event-ruler takes 4.8 µs while it compares whole fields only. A tenth of that is near the roofline. With
JSON on both sides the factor is out of reach, because parsing and validating a scan alone takes about 2.7 µs.

## One pass over the text

The first version normalized each field into a `char[]` and hashed each run again. The second computes rolling hashes in one
branch-free pass, and normalizes only for a candidate rule.

Alternating JMH runs gave 1.03, 1.44 and 2.38 µs for the first, and 1.09, 1.59 and 1.65 µs for the second. That shows no gain
above the noise. The second stays because the filter's build and its probe now share one hash function.

The remaining profile: the pass over the text 20%, failed table probes 12%, filter probes 7%.

## Matching the encoded scan

A join decoded each row into eleven strings, and the match allocated another 1,082 bytes. In a profile of `engine-overhead`, matching was
21% of the rule workers' samples and decoding 7%.

**Roofline, again.** About 10 words of text at 24 instructions, 11 tokens at 30, 16 filter probes at 35, and 500 for the terms and bounds
make 1,650 instructions. With ten mispredicted loop exits that is an estimated 0.2 µs. The guest has no hardware counters to check it.

| Change | Gain by itself | Evidence |
| --- | --- | --- |
| Read the protobuf bytes in place, reuse buffers, and put one filter in front of both segments' tables | 1.1 to 0.65–0.96 µs, and 1,082 to 28 bytes | Single JMH runs on a loaded machine |
| Classify and hash eight bytes at a time, and filter on pairs of terms, so that a commodity heading without its destination reads no rule | 0.65 to 0.47–0.53 µs | One profiled run each; not measured separately. Table probes fell from 13% to 1% of the samples |
| Probe each token as it is found, instead of through a queue whose tail depends on the previous probe | 345–364 to 287–310 ns | The fastest of 120 rounds, in two alternating JVMs each |
| All together | 1.83 to 0.70 µs | Six alternating JVMs each on the idle guest: 1.14 to 2.45, and 0.55 to 1.00 |

The first guess was that strings and allocation were the cost. Removing them left most of the time: the pass over single characters took
16 instructions for each, and the tree was visited for most scans.

The hash is now the XOR of the text's 8-byte words, which concatenates by a rotation. Every shortcut errs towards a soft gap, which only adds
candidates, so the exact comparison still decides.

An idle guest is not a quiet one: event-ruler took 3.6 to 9.0 µs in six JVMs. The means give a factor of 9.8. Alternating the two
matchers every 0.1 s within one JVM gave median factors of 10.6, 9.7 and 9.4, with 0.33 µs against 3.1 µs at best. **The factor of 10 is
therefore neither clearly reached nor clearly missed.** From JSON it is 1.3, down from 2.3: that path now also encodes the scan, as a
coordinator does before any join. It was not tuned, since no worker sees JSON.

A later search for a simple gain found none, and changed nothing. The profile is flat: 51% in the phrase search, of which a quarter is the load of the
filter's word; 14% in extracting terms; 10% in probing them; and 8% in the tree and the candidates.

## What a change costs a worker

Measured in one JVM with a worker's flags (C1, serial collector, 16 MiB young generation), from the encoded delta, twice each.

| | An object graph for each rule | Primitive arrays, and rules decoded one at a time |
| --- | --- | --- |
| 20,000 rules: CPU | 57 and 76 ms | 57 and 71 ms |
| Allocation | 37 MB | 30 MB |
| Collector pauses, summed until the index is old | 38 and 40 ms | 2 and 3 ms |
| 20 rules: median, 90th percentile, merge | 0.33, 0.57, 11 ms | 0.23, 0.38, 12 ms |

A small change was already cheap. The arrays remove the pauses but not the CPU, which is mostly protobuf and validation.

All versions on one base share the filter and only set bits in it. A copy would cost an estimated 0.8 MB for each version at 200,000 rules.

Pacing was measured on half of `rack-stampede` (50 nodes, `cgroup` limits, no faults), with one 20,000-rule change, on seeds 1 to 3
alternately. The unpaced side also had the earlier commit interval, which made no difference ([scan-commit.md](scan-commit.md)).

| In the 3 s after the change is sent | Unpaced | Within 15% of the cores |
| --- | --- | --- |
| Sweeps missed, of about 145 | 23, 0, 0 | 0, 0, 0 |
| Sweep p99, ms | 490, 353, 417 | 341, 323, 263 |
| Screen p99, ms | 78, 76, 78 | 69, 70, 67 |
| Acknowledgement, s | 3.1, 3.6, 3.2 | 3.9, 4.5, 4.0 |

Pacing stays, since misses matter more. **The goal of 2 s is missed under load either way**; an idle cluster takes 0.8 s. One traced and
profiled run of 4.0 s:

| Step | Elapsed | CPU |
| --- | --- | --- |
| The leader validates the rules and computes the delta | 1.07 s | 424 ms: 27% in the binary search for each id, 15% in validation and 15% in a `TreeMap` |
| Raft commit | 0.31 s | |
| Transfer | 0.15 s | |
| Each worker verifies the hash and builds the index | 1.6 to 2.4 s | 180 to 210 ms, three times the figure above |

The worker is bound by the quota that its joins leave. SHA-256 has no intrinsic under C1, and is not paced. Compiling the rules once in
the catalog and shipping the arrays would remove most of the workers' share; [rule-distribution.md](rule-distribution.md#acknowledgement-under-cpu-limits) has that later work.

## Decision log

The record is transcoded from the scan's protobuf bytes to JSON without creating a `Scan` or a string per field; decoding
first was not built. On a real coordinator, the log's thread used 2.1 µs of CPU per record once warm (5.0 µs over the first
40,000), at 446 bytes per record. The event loop adds one list entry per query, and the thread wakes at most ten times a second.
With small screens encoded on the event loop, the log was 5.6% of the coordinators' samples on `engine-overhead`. Constant fragments
instead of a JSON generator, with the date formatted once a second, cut a record from 1.57, 1.92 and 2.10 µs to 0.55, 0.76 and 0.85 µs
(medians of alternating JVMs). A sweep's clear rows are not logged, because larkspur sweeps several times as many rows as it screens.

## Import

The worst gap is an import of 200,000 new rules, at 8.5 to 13.6 s; importing the same file again, which sends nothing, took
4.4 s. In a profile of two parses of that file, the serial collector paused for 1.4 s in total, and validation was a third of the
parse's samples. [interface-timings.md](interface-timings.md) has later figures.

## Figures of the first release

Measured on an otherwise idle 32-vCPU AMD EPYC guest with Temurin 25, on the rules and scans of `workloads/larkspur.json`. The guest's
speed varies by a factor of two between runs. Cells give the mean and the worst of alternating JVMs: six for parsed scans, otherwise three.

```sh
./mvnw -q -pl :shunt-microbench -am -DskipTests package
java -cp 'benchmarks/shunt-microbench/target/classes:benchmarks/shunt-microbench/target/dependency/*' org.openjdk.jmh.Main -w 500ms -r 500ms   # JDK 25
```

| Operation | Shunt, 20,000 rules | Shunt, 200,000 rules | event-ruler 2.1.0, 20,000 rules |
| --- | --- | --- | --- |
| Match a parsed scan | 0.70 µs (1.0) | 1.03 µs (1.3) | 6.9 µs (9.0) |
| Parse protobuf and match, as a join worker does | 0.84 µs (0.92) | | |
| Parse JSON and match | 6.9 µs (7.5) | | 9.3 µs (10.1) |
| Build | 24 ms (27) | | 260 ms, one run under load |

Each side's parsed form is what its matcher takes: UTF-8 with field offsets for Shunt, and a sorted list of names and values for
event-ruler. event-ruler has no token matching, so it only tests whole fields for equality and normalizes nothing. Shunt's JSON
path also validates the scan and encodes it as protobuf.

Encoding a decision log record takes 0.6 to 0.8 µs.

### Acknowledgement times

A worker builds an index in the background. It uses the CPU that queries leave below 90% of its cores, or at least 25% of them, for up to
0.8 s of pauses. Work under 3 ms is not paused. On a catalog of 20,000 rules, under the C1 compiler:

| Change | CPU of the leader's validation | CPU on each worker |
| --- | --- | --- |
| 20 rules | 1 ms | Under 1 ms; 12 ms for the merge about every 55 changes |
| 20,000 rules | 120 to 195 ms | 25 to 60 ms |

This command runs 20 s of `version-skew` without its `rule_delay` faults, on the same guest. Replicas and join workers have half a core, the
workers are about half busy, and nodes pause at random. The import falls in a period in which one rack is ten times slower, and its revert after it.

```sh
bin/shunt bench --workload workloads/version-skew.json --cpu-limits cgroup --report report.json --seed 1 --audit-rows 500 \
  --set warmup_s=10 --set duration_s=20 --set 'report_windows=[]' \
  --set 'faults[5].at_s=9' --set 'faults[5].for_s=6' --set 'faults[4]=null' --set 'faults[3]=null' \
  --set 'rules.extra_changes[0].at_s=11' --set 'rules.extra_changes[0].revert_after_s=6'
```

| Seed | Nine 20-rule changes: median, maximum | Over 250 ms | Import | Revert | Misses, of about 50,600 queries | CPU stolen by the hypervisor |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 94 ms, 236 ms | 0 | 1.64 s | 1.26 s | 0 | 9 s |
| 2 | 107 ms, 211 ms | 0 | 1.91 s | 1.36 s | 0 | 7 s |
| 3 | 110 ms, 912 ms | 1, just after pauses of two replicas | 2.11 s | 1.04 s | 0 | 9 s |

The seed decides neither the leader nor a change's coordinator, so runs differ in which of these faults they meet:

| Fault | Acknowledgement |
| --- | --- |
| The leader pauses | An election takes 200 to 400 ms, and the new leader's first change 200 to 290 ms. By the workload's pause rate, about 0.5% of changes exceed 250 ms |
| The leader's rack slows down | It steps down. A change 1 s after the slowdown took 386 and 558 ms |
| The change's coordinator is in the slow rack | About 100 ms more, and up to 550 ms for an import, which can then exceed 2 s |
| Another coordinator pauses or runs a slow sweep | The handover lasts up to 250 ms with these deadlines |
| The change's coordinator pauses, or the request is lost | The Java client repeats a change of up to 16 KiB elsewhere: within 100 ms, or after 1 s. A larger one waits up to 2.5 s, or half of its timeout |
| `rule_delay` as in `version-skew` | 1.8 to 1.9 s, and up to 4.8 s with the slow rack too, in one run of 32 s. The wait for capacity is at most 8 s |
