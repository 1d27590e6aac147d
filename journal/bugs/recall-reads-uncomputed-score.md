# A recall or preview read a score that nobody had computed (K86)

**Found by** an independent tester (a model).

**How it showed.** After a scorer activation, a recall omitted scans that an earlier version blocked by an `on_demand` score, and a preview reported that score as 0. A repeat was right.

**Cause.** A row with a cached verdict of other scorers has `defersJoin`, and nothing cleared it. When the recall reopened the row for its `on_demand` scores, the first new score finished it with that verdict. `RecallScores` never checked a row twice.

**Fix.** Reopening a row clears the flag. `RecallScores` also checks every reopened row again, so the comparison starts only when each row has its scores, whatever finished it. That doubles the check for those rows only.

**Test.** `OnDemandRecallTest.previewTakesNoVerdictOfOtherScorersForARowThatNeedsAScore`.
