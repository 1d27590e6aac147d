# `cluster restart` planned on a stale drain

**Found by** CI, once. `RollingRestartIT` refused to restart `mixed-0` as the last worker, directly after the previous case had drained `rule-0` and undone that.

**Cause**, inferred from that order and from the log of `rule-0`, which stayed ready. A status shows the drains of its coordinator's own topology, which can be a second old. The
planner could therefore count a serving node as drained, or a drained one as serving.

**Fix.** The command reads the catalog's epoch first, and uses only a status that has reached it. A dry run therefore needs a catalog majority too.

**Test.** `RestartCommandTest` covers the wait. The race itself was not reproduced, and `RollingRestartIT` is unchanged.
