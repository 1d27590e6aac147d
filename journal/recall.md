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
- **A recall that must deliver a newer version starts again**, because it has discarded rows that the new rules may match.

## Roofline

A row has about 180 bytes, so reading it from the page cache and its checksum take under 0.1 µs. The bound is the filter: the rule index takes
about 0.7 µs for a row, which is 1.4 million rows a second for a core. The target of 1 million leaves 0.3 µs for everything else.

## Measurements

50.5 million rows on 3 intake nodes with 2 cores each and no cgroup, 20,000 rules, a change of 20 rules with 0.096% candidates, and 1,000 screens a second
from another client. The 32 virtual cores had a load average of 40 to 48 from other work. CPU time is that of the three intake processes, less their idle rate.

| Interface | Time | Intake CPU | Rows for each CPU second | Screens missed | Screens' p99 |
| --- | --- | --- | --- | --- | --- |
| Java, cold | 29.6 s | 87 s | 0.58 million | 0 of 29,587 | 30 ms |
| Java | 26.7 s | 79 s | 0.64 million | 0 of 26,698 | 28 ms |
| HTTP | 27.1 s | 78 s | 0.65 million | 0 of 27,126 | 28 ms |
| Command line | 26.5 s | 72 s | 0.70 million | 0 of 26,468 | 76 ms |

**The target is missed by a third.** Without a recall, the screens' p99 was 29 ms. Of an intake node's Java samples, locating a row's fields has 38%, the
rule index 30%, the time filter and checksum 9%, planning pages on the event loop 5%, and the key set 4%. The parser is the next thing to
change: it copies each row and locates every field, although a delta tests few.

## What failed

- The first version had both replicas read every row, and copied each page twice between two threads. Its run used a change with 1% candidates by
  mistake, which two join workers cannot finish in 60 s.
- Then the digest came from the index. On nodes of one core, which run only the C1 compiler, a row still took about 2.4 µs: 1.3 in the filter, 0.5 in
  the read and 0.5 on the event loop. Four recalls timed out at 60 s, and none of 241,000 screens missed.
- The final version filters larger pages on the reading thread. It was measured only with the C2 compiler, so the gain of each change by itself is unknown.
- The root applied a sweep's row limit to a recall's count. No test had enough rows to show that.
