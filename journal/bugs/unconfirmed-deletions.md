# A truncated file, an empty file or two approvals deleted bans without a confirmation

**Found by** an independent tester (a model) (K96).

**Cause.** The test for truncation needed 100 rules, no addition, and every deleted id after the last row as a string. An empty file was inferred from its diff, which a colleague's rule changed. A proposal passed the guard only against its base.

**Fix.** Without a final line break, any deletion needs the flag, unless the file's existing rows are sorted and the id precedes the last of them, as text and with numbers. The resolver marks a file without rules. A proposal stores its kind and confirmation, and passes the guard again when it is applied.

**Tests.** `TruncatedFilesTest`, and `approvalsEmptyTheCatalogOnlyWithAConfirmation` and `emptyFileNeedsAConfirmationAlsoIfItsMergeKeepsALaterRule` in `AssertedRulesTest`.

**Cost.** An unsorted feed without a final line break needs the flag, or a line break, for each delisting. A cut exactly after a line break still meets only the general limits.
