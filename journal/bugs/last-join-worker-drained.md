# The last rule worker could be drained

**Found** by reading the membership commands.

**How it showed.** The catalog accepted a drain of the only rule or mixed worker that took work, and its removal if a drained one remained. Coordinators give a drained worker no rows, so no query could be answered.

**Cause.** A drain had no check, and that of a removal counted drained workers.

**Fix.** Both are refused. `cluster restart --allow-outage` restarts the last worker without a drain. Drained coordinators need no check: on real processes, they answered screens and sweeps when all were drained.

**Test.** `TopologyChangeTest.keepsOneJoinWorkerUndrained`.
