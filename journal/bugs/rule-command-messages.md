# Two faults of the rule commands

**Found by** an independent tester (a model).

| Fault | Fix | Test |
| --- | --- | --- |
| `--from 7d` was refused, because ages and delays had separate parsers | One parser | `TimeOptionsTest` |
| An unchanged file printed only "Published version N" | The line adds that the rules are unchanged. The version stays, because it records the feed's last file, which later conflicts depend on | `RulesCommandIT.importsItsOwnExportWithEmptyDiffInAnyLocale` |

The version of an unchanged import cannot be dropped. A file that adopts a colleague's ban changes no rule, yet only its version lets the next file delist that ban, and voids an older proposal of its source.
It also stores the `idempotency_key`. `AssertedRulesTest.sourceImportDropsAnotherTokensManualBanOnlyWithABaseVersion` shows the first.
