# The systemd unit stopped a worker with its scorer (K144)

**Found by** an independent tester (a model), by reading. Neither the bug nor the unit's fix has run under systemd.

**Cause.** The default `OOMPolicy` stops a unit when the kernel kills any of its processes. The timeouts of a coordinator's shutdown add up to 60 s, and `TimeoutStopSec` was 45.

**Fix.** `OOMPolicy=continue` and `TimeoutStopSec=120`. Scorer processes get `oom_score_adj=1000`, so that the kernel selects them before the worker.

**Test.** `ProcessSandboxTest.kernelKillsTheScorerProcessFirstWhenOutOfMemory`.
