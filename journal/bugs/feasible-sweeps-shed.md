# Admission shed feasible sweeps (K51)

**Found by** the simulator's random faults: seeds 5004075 (`static`) and 5007721 (`hedge`), and 5003295 (`greedy`) when the seeds that once failed were added to `RandomFaultRunTest`.

| Cause | Fix | Test |
| --- | --- | --- |
| In 5003295, a lane's measured share fell from 1.03 to 0.30 in a stall of 300 ms, on a worker that two coordinators use. Admission took that for the lasting throughput | A running query is judged by the recent peak of the share, which fades over a second. Once one is shed, the measured share counts again | That seed, and `AdmissionControllerTest` |
| A sweep that waited only for its replicas was shed near its deadline, which freed nothing and hid `INPUT_UNAVAILABLE` | Nothing without queued rows is shed | `AdmissionControllerTest` |

**Cost.** In a real slowdown, the first running query is shed later. The `overload` workload was not remeasured.

Seed 5004075 had stopped failing before these fixes, through unrelated changes of timing, so its cause is not established.

**Open.** Seed 5007721 is an expected failure. When it first sheds, five sweeps hold 3,985 rows of 0.5 ms for one worker, with at most 1,974 ms left, so some miss may be inevitable.
`JoinLedger` reports a load near 0.8, probably because it omits the rows of the other shed sweeps. The check was left as strict as it is.

**Tried and undone.** After a rebase, the verdicts of hedged tasks are discarded, which idled that seed's queue for up to 600 ms. Keeping them did not make it pass.

A capacity assumed 10% higher, no early refusals, and both together each left its 4 misses. With a capacity assumed 1,000 times higher, so that only expiring sweeps are shed, 6 missed.
So admitting more does not cure that seed. The 10% did cure seed 9394 under [another timing](partitioned-coordinator-sweeps.md), but was not measured on the workloads, and was not kept.

Of 10,000 new seeds from 9200001 at 615d12fb, only 9205989 (`static`) and 9207270 (`hedge`) failed. Both have a lone rule worker, and one long sweep that gets 429 after the faults.

**Two more seeds, traced.** 290000131 and 280007411 computed each sweep [once for every rule version](epoch-restarts-parts.md), and pass since that fix. 290003982 had stopped failing before it, for no known cause.

The same log for 5007721 shows five sweeps of about 0.45 s of joins each, which arrive within 0.52 s and are due within 2.5 s of the first. The rest of a sixth, the screens and the short sweeps need over 0.25 s more, so one miss is inevitable, and the check excuses none.
Four miss. The baseline has sent all rows to the worker when a rebase discards their verdicts, and its measured share then falls to 0.35.
