# A scan that matched 200,000 rules stalled other screens

**Found by** an independent tester (a model) of overload: one such scan delayed another screen by 0.9 s, and 50 by up to 2.6 s.

**Cause.** Every step that handles one row's matches ran on an event loop. A profile of the coordinator showed eight, of which the earlier reading had named three.

| Step | Fix |
| --- | --- |
| A worker joins a row that it expects to be cheap on its event loop | The join gives up at 10,000 matches, and the task continues on a thread that other tasks do not wait for |
| The coordinator decodes, hashes and measures the rule ids | A match of over 32 KiB stays encoded (`PackedRuleIds`). A rebase packs its results in the background |
| It counts the ids and encodes the row | In the background, above 4,096 ids |
| It copies the rule counts into a protobuf map, and a root merges and serializes those | Above 4,096 they are packed in the background, and decoded only when they are read |
| The decision log encodes a screen of up to 32 rows itself | The screen's size now includes its matches, so the writer's thread does it |
| The HTTP route decodes up to 32 rows to weigh the result | A long row is weighed by its encoding |
| The HTTP thread writes all rule counts, or 64 rows, in one step | 64 counts, or one decoded row |

Splitting a row across task outputs and pages was not built: every retry and rebase would have to handle half a verdict, and the rule counts would still be one message.

**Measured** on real processes with 200,000 matching rules, on three cores of a machine at a load average of about 50, as the slowest of a closed loop of small screens. One run each:

| Query | Before, ms | After, ms |
| --- | --- | --- |
| A screen of one such scan, three times | 312 to 463 | 17 to 72 |
| A sweep of three, twice | 267, 451 | 53, 57 |
| A screen of 20 | 2,398 | 79 |

**Tests.** `JoinSliceTest`, `MatchPoolTest.createsNoObjectsForTheIdsOfALargeMatch` and `LargeMatchTest`. The expected failure demanded a split output, so two tests of the worker's behavior replace it.
`LargeMatchEventTest` bounds the coordinator's side: no event allocates 48 bytes for each match. It measures 24, against 125 if the loop decodes the ids and over 250 if it encodes the row.

**Cost.** `ResultSummary` has a new field. A large row takes two hand-offs between threads, and its first 10,000 matches are found twice. Small screens with many matches count as large ones for the decision log's backlog.

## 504 instead of 413

Seen once by a tester (a model). A screen of over 1,000 scans sent its write at half its deadline, so one that reached the limit of matches after that got `OUTCOME_UNKNOWN`.
The write now waits until the verdicts are complete or the screen ends otherwise, which `ScreenTest.holdsTheWriteOfALargeScreenUntilItsVerdictsAreComplete` shows.
The cost is that such a screen returns `"stored": false` more often if it finishes just before its deadline.

A smaller screen writes at once, so past the limit it still gets `OUTCOME_UNKNOWN`, which is true. That takes over 10,000 matches for each scan, and holding every write would put the disk after the join for each parcel.
