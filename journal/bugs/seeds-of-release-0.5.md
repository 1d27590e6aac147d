# 10,000 new seeds before release 0.5.0

`bin/shunt simulate random-faults --seed 280000001 --count 10000` ran on 1f5198b2, and checked 5,518,928 queries. 23 seeds failed. None had a wrong verdict or lost a confirmed scan.
`models/check` passed on the same commit.

| Seeds | Symptom | Cause |
| --- | --- | --- |
| 10, such as 280001075 | An injected scorer error ended a recall job | The test's driver did not allow for that documented failure |
| 280002245, 280008021, 280008415 | Two verdicts of one row seemed to differ | Their score ranges were equal, but in another order. They are now sorted |
| 280003474, 280003528, 280005669 | A catalog request timed out after the faults | Two deadlocks of the catalog: [an activation waited for coordinators](activation-waits-for-coordinators.md), and [a seal was lost](seal-lost-while-loading-snapshot.md) |
| 280006729, 280009974 | A recall job or the feed stalled | [Decision rows were refused after a clock correction](decision-rows-refused-after-clock-correction.md) |
| 280004750, 280007984 | A coordinator kept work after the last query | [The `hedge` baseline waited for lost reads](hedge-baseline-waits-for-lost-reads.md) |
| 280003575 | The feed lacked a verdict | [A cursor missed a reset](feed-cursor-misses-reset.md) |
| 280000803 | Two replicas never became ready | [A rejoining member counted as a lost disk](rejoining-member-counted-as-lost-disk.md) |
| 280007411 | Feasible sweeps were refused under the `reroute-only` baseline, at a join load of 0.95 | [A known issue](feasible-sweeps-shed.md) |

Each feature's own few hundred seeds had passed. Most of these failures occur once in several thousand, so a run of this size belongs earlier than the last hour before a release.

## After the fixes

On the release's code, 22 of the 23 seeds pass, and 280007411 still shows its known issue. 5,000 further seeds from 290000001 checked 2,716,470 queries without a violation of a promise. Six failed, and are not fixed:

| Seeds | Symptom |
| --- | --- |
| 290000110, 290001797 | A driver's request to the catalog still timed out after the faults. The symptom is that of the two deadlocks, so a third cause is likely. Both runs have a lost disk and wrong clocks |
| 290003115, 290004079 | A coordinator kept work under the `static` baseline. It may wait for a lost task, as `hedge` did |
| 290000131, 290003982 | A lookback sweep missed after the faults. The first was a refusal, as in the known issue; the second was not examined |

In 0.6.0, seeds 290003115 and 290004079 pass, because other changes shifted their schedules. The `static` baseline is unchanged, so its bug counts as open, and needs a new seed.
