# Two faults of the rule commands

**Found by** an independent tester (a model).

| Fault | Fix | Test |
| --- | --- | --- |
| `--from 7d` was refused, because ages and delays had separate parsers | One parser | `TimeOptionsTest` |
| An unchanged file printed only "Published version N" | The line adds that the rules are unchanged. The version stays, because it records the feed's last file, which later conflicts depend on | `RulesCommandIT.importsItsOwnExportWithEmptyDiffInAnyLocale` |
