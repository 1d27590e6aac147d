# `on_score_error: list` failed above 4 MiB of failed rows

**Found by** a model's review of the manual's history: the limit was a caveat there, while the contract says that such a query succeeds.

**Cause.** All failed rows travelled in a result's last message.

**Fix.** They travel in the result's pages, and count against the query's memory like its other rows.

**Test.** `ScorersIT.listsOver4MibOfFailedRows`.

**Cost.** One more field in `ResultPage`.
