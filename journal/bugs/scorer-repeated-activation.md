# A repeated `scorers activate` went back to the old scorers

**Found by** an independent tester (a model) of the operator's tools. One worker had missed the rollout, and a second `activate` turned `block` into `clear`.

**Cause.** The default was the only inactive digest that any worker is configured with, which by then was the earlier one.

**Fix.** The command refuses that default if a worker that is configured with the active digest also holds it, since it must have been active before. Naming it still goes back.

**Test.** `ScorersCommandTest`.

The same tester had two leads by reading, which are fixed too:

- A worker deleted its other copies as soon as any topology arrived, although that can lag behind an activation. It now waits ten minutes. `ScorerVersionsTest` shows it.
- `cluster restart` ended the drain of an unreachable node, whose status hides it. It now asks the catalog. `ScorersIT` shows it.
