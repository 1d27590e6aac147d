# Stampede control and the data path

Both trade-offs were built in commit a22c924, behind the tuning keys `credits` and `direct_join`, which the product does not have.
The variants are those of [scheduler.md](scheduler.md), in the simulator, with three seeds. Real processes follow below.

## Credits, or random choice with rejection

With credits, each report gives a coordinator its share of the worker's spare CPU time for the next 100 ms. A move needs credit at
its target, or waits until a third of the deadline is left.

| Variant | Random choice and rejection | With credits too |
| --- | --- | --- |
| slow | 5 of 3,608 sweeps missed; work ratio 1.014 | 6; 1.011 |
| flap | 0; 1.006 | 0; 1.009 |

Credits changed nothing measurable, so they are not in the product. The reason is that little work moves: a fragment is 5 to 20 ms, a
failed rack holds one round of them, and shared health keeps new ones away. The load that does shift is first attempts, which credits
do not govern.

## Scored rows through the coordinator, or from worker to worker

The direct path sends shipped rows to an intake node, which passes them with their scores to the join worker. It needs three packets
instead of four. Rows that a replica scores as it reads them still went through the coordinator, which must remove duplicates.

| Variant | Through the coordinator | Direct |
| --- | --- | --- |
| slow | 0 screens and 5 sweeps missed; 2,880 µs for each scan | 1 and 2; 2,895 µs |
| hot | 0 and 0; work ratio 1.004; 2,737 µs | 0 and 2; 1.014; 2,795 µs |

The direct path saved no CPU. It must wait for the pin, chooses the join worker earlier, and has no scored checkpoint, so a move scores
again. Shunt keeps the path through the coordinator.

## Both on real processes

Commit a22c924 ran a small `rack-stampede` on one 8-core virtual machine with `throttle` limits: 8 intake and 5 rule workers, 4 coordinators, 1,050 scans/s and 25 sweeps/s. In 30 s, one rack was
slow for 16 and another paused three times. The variants alternated over three seeds of about 750 sweeps each, and no screen missed.

| Variant | Sweeps missed | Cores in use |
| --- | --- | --- |
| As in the product | 17, 35, 28 | 5.45 to 5.59 |
| With credits | 23, 65, 28 | 5.49 to 5.58 |
| Direct path | 46, 20, 37 | 5.48 to 5.64 |

Neither gains anything, as in the simulator. The hypervisor took 0.5 core in the run with 65 misses, and six runs had a send lag over 10 ms, so the differences are within the noise.

## Wrong guess: that the best node of all would be stampeded

`greedy` missed as little as `adaptive` on slow, flap, hot and skew, and with 150 coordinators (0 of 696 sweeps each). Coordinators do
not share a view: each learns from its own replies, counts the work that it has just sent, and lets old reports fade to the mean. So
they do not agree on a best node.

A round trip of 12 ms did not change that either. A stampede appears only when the survivors cannot take all the work.
`rack-stampede-hard` slows the join workers of three racks of five for 12 s. In that window, in the simulator, with one seed:

| Policy | Screens missed, of 29,902 | Sweeps missed, of 592 | Rows answered | `time` replans in the run |
| --- | --- | --- | --- | --- |
| `adaptive` | 2 | 131 | 164,402 | 7,104 |
| `greedy` | 35 | 318 | 122,041 | 27,228 |

Real processes agree (one run each, `throttle` limits, 6 s of warm-up, 30,093 screens and 595 sweeps): `adaptive` missed 8 and 300 with
8,772 `time` replans, and `greedy` 45 and 507 with 28,364.

`greedy` keeps moving late fragments onto the same saturated survivors. Rejection and shedding prevent that; they were not separated here.

The other two trade-offs are in [scan-quorum.md](scan-quorum.md) and [version-pin.md](version-pin.md).
