# A long HS prefix that lost a zero at each end

**Found by** an independent tester (a model) of imports. With a decimal comma, LibreOffice stores `050710,960110` as 50710.96011. The import published the prefix `5071096011`, and ivory cleared.

**Cause.** The check for a zero lost at each end allowed only 1 or 3 digits before the point.

**Fix.** It refuses any odd number of digits on both sides, in xlsx and CSV. No notation of a code has that.

**Test.** `RuleFileTest`, with `50710.96011` and `50710.1`.
