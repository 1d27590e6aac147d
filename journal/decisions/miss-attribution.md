# Attributing misses

## Problem

A client that times out gets no answer, so the report could not say where the time went, and several misses stayed untraced.

## Options

| Option | Outcome |
| --- | --- |
| Phase times in the error message | The client's timer usually expires first |
| The coordinators' logged traces | They are rate-limited, omit cancelled attempts, and have an id that the client never learned |
| A request id, and timestamps on both sides | It changes every interface, and compares clocks that differ by tens of milliseconds |
| A record of each slow request, matched by the query's content | Chosen. The request's remaining timeout places the attempt within its query, without a second clock |

Only injected faults count as `stalled_node`. A pause of the host or the garbage collector counts under the phase that it prolongs.

## The floor

The least number of late jobs with release times takes O(n⁴) to find, so the queue drops the largest job whenever it becomes
infeasible. That is one good schedule and not a proven lower bound.

On simulated `rack-stampede` at 7,150 scans/s with one rack slow throughout, and with 5% of the CPU removed, this queue missed none
of 9,015 sweeps (seeds 1 to 3, 60 s each). The target's estimate for one ideal queue is 0.11%. The difference was not traced. This
queue sheds and knows the future faults, and a sweep offers only the rows that were stored when it read.
