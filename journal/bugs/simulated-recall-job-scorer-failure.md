# The simulator did not allow a recall job's scorer failure

**Found by** the simulator's random faults: in seed 280001075, an injected `scorer_error` ended a recall job with `SCORER_FAILED`.

**Cause.** The driver was wrong. [The documentation](../../docs/recall-jobs.md#failures) specifies that failure.

**Fix.** The driver accepts it only if it names the injected exception and a `scorer_error` fault overlapped the job. It then starts the job again, and checks that result.

**Test.** That seed in `RandomFaultRunTest`.
