# Large imports evicted the version of a long sweep

**Found by** a developer (a model), from reading. Workers dropped a version 3 s after 16 MiB of later changes, although tasks still used it. A delta of that size is not applied, so the
sweep joined all its rows again after each such import, and never finished while they continued.

**Cause.** Use protected a version only against the limit of 64 versions, and was recorded only once 32 newer ones existed.

**Fix.** A task for a version that has been superseded for a second marks it as used too. A used version is exempt from the limit of 16 MiB, and is the last that a worker drops for its heap.

**What no fix can give.** The used version, the active one and the one being built must fit into the heap together. If the first two exceed a third of it, the used one goes, because
otherwise every screen would fail. The sweep is then rebased, and at worst times out, as P6 allows.

**Test.** `RuleDistributionTest.keepsTheVersionOfALongQueryThroughLargeImports`.

**Cost.** A worker whose heap is that full can delay a change by up to 3 s more often, until a newer unused version may go.

## Activation after 10 s

A reviewer (a model) noted that the architecture page promised activation only once the holders can carry the load, while the leader activates after 10 s in any case. Both cannot hold with P7:
a running majority must answer a change, and workers may stay unable to fetch it for any time. Waiting would also keep clearing parcels that the change bans, whereas activating makes screens
time out, which holds them. So the timeout stays, and the page states it. `RuleDistributionTest.activatesAtOnceIfTheHoldersOfOneCoreEachCanCarryTheLoad` covers both outcomes.
