# The checker's speed

Checking a run of the full fleet took 40 to 60 CPU minutes. In a profile, 71% of the samples parsed the scans' fields, and 54% were in one regular
expression, which looked for Korean legal forms at every offset of every name.

Each row is one `shunt bench merge` of the same history, of 2.1 million scans and 9.6 million result rows, on six cores of a busy machine.
The first two ran under a profiler. All three gave the same report.

| Version | CPU, s | Elapsed, s |
| --- | --- | --- |
| 0.3.0 | 491 | 111 |
| Parsed fields are cached by value, the expression first tests for a character outside ASCII, and `merge` uses the parallel collector | 116 | 34 |
| Rules with only numeric bounds are also indexed by their minimum | 91 | 30 |

The second row's changes were not measured separately. Every row is still matched and compared, by code that the engine does not share.
One thread replays the events, and now bounds the elapsed time.
