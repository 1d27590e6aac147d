# A superseding change had no spare source (N4)

**Found by** the project's own manual, which listed it as an assumption of P8. Partly fixed.

**How it showed.** Two of four members fail, and then both replacements. The next change has only the other two as sources, and needs both. If one lost its disk before the copies ended, the change and the group's sweeps stalled until `accept-loss`, although the other had every row. No answer was wrong.

**Cause.** A joining member always merged from a whole source quorum, even if one source had already merged from the others.

**Fix.** Where no source is spare, a source that has finished its own copy says so in its replies, and then stands for the quorum. It is fenced, and has the quorum's rows, which is what the completion of a change already relies on. Its disk records that epoch, so a restart keeps it, and an old disk lacks it. `models/group.pml` does not have this step.

**Left.** The two sources merge only their differences, at the start of the change. A disk that is lost before then can have the only reachable copy of a row, and the failed nodes that also have it are no sources any more. Sweeps are refused.

| Way to close that | Why it was not built |
| --- | --- |
| Do not supersede | Stores stay down until a failed node returns, which may be never |
| Let the sources merge before the change | Until a new epoch fences them, the replacements can return and confirm a write with only one source |
| Keep a source set for each superseded epoch | It would work. Leaving members that never finished their copy would need a new replica state, and recoveries, node removal and the Spin model would need several sets. That is a gated change of the protocol, for five failures of which one falls into that moment |

**Tests.** `GroupChangeTest.supersedingChangeSurvivesTheLossOfASourcesDisk`. The case `…BeforeTheSourcesHaveMerged` is expected to fail.

**Cost.** Nine bytes of state for each group. Release 0.5.0 ignores both new fields, and needs every source.
