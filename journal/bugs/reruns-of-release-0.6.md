# The reproductions of 0.5.0, run on 0.6.0

All 125 cases ran on 6166f423, nine at a time and without their controls. 122 passed, and none showed its bug. Three failed in their set-up:

| Case | Cause | Rerun |
| --- | --- | --- |
| `finalize-returns-before-republishing` | The previous release is now 0.5.0, which already matches the abbreviated name | A copy with a joined legal form passed |
| `finalize-exhausts-worker-heap` | 0.5.0 refuses its 300,000 names | See [its entry](finalization-exhausts-worker-heap.md) |
| `adding-replica-stops-queries` | `node add` got `OUTCOME_UNKNOWN` | Seven further runs passed |

The third is [a bug](node-add-times-out-during-copy.md). By reading, a coordinator ends a request after 3 s without progress, and no replica reports any while the added one
copies 40 MB of history. The passes took about as long as the failure.

Two scripts of the later testers fail in their set-up because of a fix. `clone-restore-changes-active-version` gets its restore refused.
`restore-after-total-loss-shortens-retention` needs `accept-loss`, and passes with it.
`job-omits-rows-in-previous-scorer-stall` reads only a job's first page, and passes once it follows the cursor.
