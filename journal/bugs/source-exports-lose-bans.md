# An export with `--source` lost bans, and a feed stayed refused

**Found by** an independent tester (a model), on the fixes of [what a change asserts](../decisions/asserted-rules.md).

| How it showed | Cause | Fix |
| --- | --- | --- |
| A row that an analyst added to an export, and that the catalog already had, was deleted by a revert, a proposal or the feed | A source's replacement recorded no repetition | Its intent has the ids of the edited rows that equal the current rule |
| A feed deleted a manual ban after its own token had imported an export | That export counted as the feed's last file | Only a file without a digest does |
| Another cluster's export deleted a later ban, and the feed deleted the ban that it had added | An unknown digest counted as none | It counts as an export, which has seen only the feed's files and its token's earlier such exports |
| Under `require_approval`, a feed was refused for good after a revert | Its correct file had no diff, so nothing recorded it | That file becomes a proposal |

**Cost.** One more approval after such a revert. A job that copies exports from another cluster needs `--base-version` to narrow a rule that was edited here.

**Tests.** `AssertedRulesTest`: `editedRowOfASourcesExportRepeatsItsRule`, `exportOfTheFeedsTokenIsNotTheFeedsFile`, `exportOfAnotherCatalogDropsOnlyWhatFilesListed` and `proposedFeedFileWithoutADiffAdoptsARestoredRule`.
