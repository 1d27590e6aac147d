# Costly rows

**Problem.** One field could take seconds on a worker's event loop ([the bug](../bugs/costly-scan-stalls-all-workers.md)). The aim was 11 ms for a field against 20,000 fuzzy names, and no dependence on that aim.

**Method.** OFAC's 9,130 names and generated ones, all fuzzy. Times are the least CPU time of some repeats, on a loaded machine where runs differ by up to a factor of two.

## The cause

Milliseconds under matching version 5, after each step in turn, and then under version 6. The field has 2,048 characters unless it says otherwise.

| Field | Before | Bit-parallel lattice; fuzzy filter; distinct readings | Prefix index | Equivalent labels; repeated windows | Version 6 |
| --- | --- | --- | --- | --- | --- |
| Windows-1251 read as UTF-8 | 778 | 35 | 26 | 10 | 15 to 17 |
| The same, 40 characters | 13 | 7.8 | 4.6 | 4.0 | 5 to 8 |
| UTF-8 read as Windows-1252, lower case | 477 | 40 | 16 | 31 | 18 to 28 |
| A name with three lost letters | 8.3 | 11 | 0.4 | 0.3 | 0.5 to 0.8 |
| Japanese | 235 | 14 | 8.1 | 3.0 | 4 to 7 |
| The tester's contrived name | 3,387 | 72 | 40 | 22 | 25 to 42 |
| Every kind of damage | 10,445 | 223 | 262 | 167 | 325 to 452 |

The aim is met for sound text and short fields, missed by up to 2.5 times for long misdecoded text, and missed by far for contrived text. That has about a hundred readings, and each is built and searched whole.
`MatchCostTest` climbs towards the worst mixture and bounds its steps. I guessed that a faster automaton would suffice, but the pass over all phrases alone took 7 ms, hence `LatticeIndex`.
That index is built on first use, because most stores never meet a lattice. Checksums of 24,000 damaged names under versions 3 to 5 equal those of 0.5.0.

## The mechanism

- **Steps, not time.** A count is deterministic, so the simulator sees the same aborts. A step takes 5 to 25 ns. An abort is an exception, so no partial result can become `clear`.
- **Cancel or finish?** Work must stop within 100 ms of its query, but a row that outlasts every deadline would then never get a verdict. A run lingers 50 ms after its last task, and twice as long after each cancellation.
  So only a row that has already been cancelled twice runs past 100 ms. Suspending the thread would lose no work, but the simulator cannot block.
- **The cache is the worker's,** keyed by rule version, payload and scores. The coordinator's cache needs a query that lives long enough. A hedge may still run the row once on a second worker, off its event loop.
- Rows with over 10,000 matches take the same path, which replaces their own executor.

## Outside the join

| Work | Before | Now |
| --- | --- | --- |
| A sweep's `where` on an intake node | Finished the row after a cancellation | Lingers 5 million steps, and twice as many after each abort |
| A replica's filter of a recall | Tested the row in full, up to twice | Passes it after a million steps. A budget of one row's 100,000 would send every long Japanese description to the coordinator |
| The coordinator's tests for a recall, a preview or match details | Ran on after the query | Abort with it. They stay exact, because a false candidate costs a score and a join |
| The rebase of cached verdicts | 100,000 steps for each row | Also a million for the batch, plus 2,000 for each row. Other rows are joined again |

The worst field itself is no cheaper. Of 60 random mixtures against OFAC's and IEEE's names, the worst took 80 million steps, and 2.1 s on a fully loaded machine.
A profile put 57% into the lattice, 17% into the search of readings and 20% into finding keys, so no single change gains much. Matching version 6 must also keep each match of version 5.
