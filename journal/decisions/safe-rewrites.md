# When a mid-query rewrite is safe

## Problem

Shunt must change a running query's plan within tens of milliseconds, when the node that holds the work may be paused.
Every row must still count once, under one rule version. Before designing that, we compared the conditions under which
published systems rewrite a plan.

## What the published systems require, and what Shunt takes

The source is the project's literature notes. No paper was read in full.

| System | Its safe point | Taken | Not taken, and why |
| --- | --- | --- | --- |
| Kabra and DeWitt; Spark AQE; Trino | A finished, materialized stage; only the remainder is replanned | Committed output is an immutable leaf of every later plan | Waiting for a stage boundary: a paused node never reaches one |
| Progressive optimization (POP) | A CHECK that finds a cardinality outside the plan's validity range, before any row has left | A validity range on each fragment, with time as a second dimension. Nothing leaves before the input is complete | Compensation for rows already returned: no row is returned early |
| Rio | A buffered sample, with precomputed alternatives | Bind late: a join is planned when its rows exist | Precomputed alternatives: the fleet's state is older than a new plan, which takes microseconds |
| Trino's output selector; Spark's commit coordinator | One authority accepts one attempt for each unit | The coordinator commits the first result for a row. Task ids are never reused | Whole tasks as the unit: a chunk of rows is the unit, so a move keeps finished rows |
| Spark's indeterminate stages | None, if a rerun can yield other rows | Rows are identified by a content hash, never by position across attempts. Scorers must be deterministic | |
| Beam, SkewTune, Flux | The owner agrees to split off unprocessed input | An exact cover, verified after each rewrite | The owner's cooperation |
| LATE, Mantri | Task start; copy only if that is likely to finish sooner | Move only if the alternative is clearly faster or the deadline is at risk | |
| Hedged requests | Idempotent reads; the first reply wins | Correctness never depends on a cancellation | A latency percentile as the trigger: it feeds back into itself and knows no deadline |
| MittOS; Prequal; Sparrow | Before execution or dispatch | The worker rejects at once what it cannot finish. Load travels on replies and probes. Nodes are sampled at random | |

So a rewrite is safe in Shunt when:

1. it covers exactly the rows that the replaced attempt owns and that are not committed at its stage;
2. committed rows and the pinned version are unchanged;
3. the first result for a row wins, whichever attempt it comes from;
4. the response is sent only when the input is known and every row is joined.

`RowPipeline` verifies 1 on every plan and `Chunk` verifies the version of every output, in production too.

## Claims from memory that the design could depend on

| Claim | Check | Consequence |
| --- | --- | --- |
| POP's replans are capped at about 3 | Not confirmed. The abstract says that optimization and execution can alternate any number of times (paperdigest.org, SIGMOD 2004) | No small cap. The range widens with each move, and a row moves at most 24 times |
| Outside POP's validity range another plan is provably cheaper | The abstract confirms that the range comes from a sensitivity analysis; "provably" is not confirmed | Leaving the range only starts a comparison with a real alternative plan |
| POP's intermediate results are reused | Confirmed by the abstract and by the review at sookocheff.com/post/databases/pop | Scored rows are kept across moves |
| Kabra and DeWitt's thresholds of 5% and 20% | Not found | Not used |
| Mantri duplicates when the remaining time is over twice a new run | Not found | `Reoptimizer` uses the factor 2 as a starting value only |
| Prequal's rule: latency among cold nodes, otherwise requests in flight | Confirmed in outline by a third-party replication; the abstract confirms probing and random sampling | Only probing and sampling are used. Workers report predicted CPU time, which request counts only approximate |
| POP's buffered variant (ECB) holds rows until the check resolves | Not found | Nothing depends on it |

## One departure from the starting design

The starting design had one replica send rows and the others list keys, with a fetch for the difference. Shunt has every
replica of the read quorum send whole rows. A row is about 150 bytes, so the extra bytes share packets that are sent
anyway. In exchange there is no fetch round trip, no key that cannot be fetched, and scoring can move the moment its
replica pauses.
