# A dry run reported "0 of 0 scans" (K64)

**Found by** an independent tester (a model) who followed a lead. A change of 1,000 rules previewed no scan, although it blocked four that were five minutes old. A failed preview exited with 0.

**Cause.** The window stopped growing after one second, which a large change spends on being sent. The preview also skipped the oldest tenth of the retention, and scans dated over a minute ahead.

**Fix.** The window grows until it has 1,000 scans, however long that takes. The first window has no end and the last no start. A preview that stops early names the span that it left out, and one that fails exits with 1.

**Cost.** A large change is sent up to seven times at the default retention. A dry run with a token that lacks the role `controller` still prints the diff, but now exits with 1.

**Tests.** `RulesCommandIT.failsADryRunWhosePreviewFails`, which failed before the fix, and `ImpactPreviewTest`.
