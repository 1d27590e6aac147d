# Rebasing a running query onto a newer version

## Problem

One Java client may not deliver a lower rule version after a higher one (P4). A screen waits at most 100 ms for older queries, so a
long sweep of the same client must end on a version that did not exist when it began.

## Options

Real processes: 4 intake nodes, 4 rule workers of one core, 2 coordinators, 20,000 rules, and a join of 400 µs. One client sweeps 56,000 rows
with a deadline of 16 s and sends 200 screens a second. Another sends a change of 20 rules every 100 ms, or as soon as the previous one
is acknowledged. The machine's 32 cores had a load average of 30 to 45 from other work. The designs ran one after another, not
alternately, with two sweeps each; the outcomes differ in kind.

| Design | Sweep without changes | With changes | Slowest acknowledgement | Screens' p99 |
| --- | --- | --- | --- | --- |
| Handover (104ecf8): the catalog delays a version until older sweeps end, for at most 2 s | 6.2 s | Failed after 13.5 and 12.0 s | 2,058 ms | 128 ms |
| Rerun that keeps rows and scores, and joins every row again (12346a8) | 7.3 s | Both timed out | 75 ms | 111 ms |
| **Rebase with the delta** (6301e75) | 7.2 s | 6.5 and 6.6 s, over 65 versions | 82 ms | 111 ms |

The first sweep of each cluster is cold. No screen missed in any run. With one rule in each change, the rebased sweeps took 6.6 and 6.5 s.
A rerun from the start can only be slower than the second design, and was not run.

## Decisions

- **No row goes back to a worker.** The plan was to join the rows again that a changed rule matches. But the test of a row already
  yields the forms that match it, and all other rules are alike in both versions. Only the verdict was missing: when a blocking
  rule goes, does another one still block? Workers now return the number of blocking rules, and the coordinator translates the match.
  The last catch-up needs no round trip to a worker that may still be indexing, and recall gets its earlier verdicts in the same way.
- **Verdicts that are in flight are kept.** Each row is tested from the version of its own verdict. Rows are grouped by that
  version, so the event loop touches only the rows that change.
- **One pass at a time, on another thread.** The next pass covers all the versions that arrived meanwhile. The sweeps above were rebased
  about 33 times for 65 versions, because a screen's wait merges two.
- **Every row pays the stand-in cost**, times the changed forms' share of the catalog. Here that is about 35 ms for each version.
- **No signature of a row's keys.** The keys of phrases depend on which prefixes the rules have, so a signature that is independent of the
  rules would have to cover every run of tokens. It would save the real test, but not the stand-in cost.
- **Joining again** remains for a query whose rows take less than two batches, for a delta that costs more than the workers would take, and
  when the delta cannot be fetched.

## What was missed

Workers hold 64 versions. In the simulator, a sweep whose client did not screen, so that nothing rebased it, stopped after 6.4 s of such
changes and waited for its deadline. A root now pins twice a second, and rebases a sweep that is 16 versions behind.

## Limits

A pass must end before the next version is delivered. By calculation, not measurement, that fails at 10 changes a second for a sweep of
some hundred thousand rows, or if each change is over about 0.5% of the catalog with the stand-in above. Such a sweep ends in the first longer gap, or
times out. Passes on several threads are untried. Screens [wait for a long sweep](thin-client.md#long-sweeps) only once it is sending its result.

Threads would not cure `LongSweepTest.finishesWhileEachChangeReplacesATenthOfTheRules`. Each of its changes costs 7,000 rows a tenth of 4 ms, which is 2.8 s of CPU time every 0.5 s, or 5.6 cores.
Its workers have four and each coordinator one. Only a delay of the client's other results could let that sweep end, which is the rejected handover.
One cause of such timeouts was not the rebase at all: [a topology epoch](../bugs/epoch-restarts-parts.md) between two versions discarded the sweep's work.

`models/rebase.pml` checks the rebase, attaching roots and the client's order, and five naive variants fail in it.

## Many small sweeps

At 100 sweeps a second, 10 to 20 are running when a version is activated, each with a part on every coordinator. A part whose rows took under two batches joined them again, which together
added over 100 ms of backlog to workers at 93%. A larger part fetched a delta of its own, so hundreds of requests reached the replicas while they answered pins.

A part now takes the delta from its event loop's cache. If that one is too large to be kept, the part fetches its own only if joining again would take over 250 ms.
[The gain](sweeps-near-capacity.md#changes) was measured together with shorter batches.

A replica used to build the earlier version's table and parse the whole change before it refused an oversized delta. For an old version, that replays the history on the thread that evaluates bans.
It now refuses from the sizes of the stored changes. That was not timed by itself.

## A reused idempotency key

An HTTP sweep with the `Idempotency-Key` of a running one attached to its parts, whose reads had begun earlier. A later call that reused the key by mistake
could therefore miss a confirmed scan (P8). Without synchronized clocks a coordinator cannot tell such a call from a hedge.

| Option | Outcome |
| --- | --- |
| Ignore the header | Not chosen: an HTTP hedge would score and join every row twice |
| A second header that marks the repeat | Not built. The repeat of the second call can still meet the parts of the first |
| The repeat states its call's age | Not built. It is safe only without a margin, and then a true repeat attaches only if it travels faster than the first copy |
| List the scans again, and keep the known rows (chosen) | Each request satisfies P8 by itself. `PartTest` shows that no row is joined twice |

The Java client draws a call id whenever the application chooses the query id, so its own attempts still attach without reading again. The costs: an HTTP
hedge repeats the reads, the first copy waits for them too. A recall [does the same](../bugs/repeated-queries.md).
