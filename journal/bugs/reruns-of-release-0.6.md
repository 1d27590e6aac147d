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

## The release's check

These ran on "Count scans in statistics although their group's time zone is wrong", beside other work. Only the [fix of the feed's reset](steady-clocks-block-feed-reset.md) changed the product afterwards.

| Check | Result |
| --- | --- |
| The 125 cases, without their controls | 121 passed, and none showed its bug. Four no longer fit, as below |
| The 22 scripts of the last testers that were rerun | All passed |
| Data and backups of all five earlier releases, in six cases with clean stops and SIGKILL | All compared equal. An independent tester (a model) had run all ten cases on 663a8686 |
| Seeds 530000001 to 530009600 and 420000001 to 420000400, one commit earlier | One failed, and led to that fix. With it, 1,280 further seeds passed |
| [Histories under faults](last-check-of-release-0.6.md) | No loss or wrong answer |
| `models/check` | Not repeated. The models have not changed since all 104 runs gave their expected result |

| Case | Why its set-up fails | Run on 663a8686 instead |
| --- | --- | --- |
| `finalize-returns-before-republishing` | It needs 0.4.0 | Passed with a build of 0.4.0 |
| `finalize-exhausts-worker-heap` | The same | With 0.4.0's data, a screen blocked and the finalization was refused with `LIMIT_EXCEEDED`, which is the fix |
| `crash-gap-starts-after-lost-record` | A slow spool is now bypassed, so the file lacks the records | A copy found all 2,000 in the feed. It does not reach the original trigger |
| `clone-backup-reuses-version-numbers` | A restore's versions now exceed the time in milliseconds, and the script would count up to them | A copy with 1,001 changes had its restore refused |

On 663a8686, at a load of about 100, `rule-search-stalls-screens` showed 12 late screens once. It passed in three repeats, and in the run above. Its cause was not traced.
