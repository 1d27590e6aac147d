# Each rule version has a matching version

**Problem.** Matching belonged to the release. After an upgrade, one rule version gave other verdicts than before, and no recall could list the parcels that the old matcher had cleared.
During a rolling upgrade, two workers would even give different verdicts inside one result, which breaks P1.

**Choice.** `VersionInfo.matching_version` marks the rule versions at which the matcher changes. The leader appends such a version, with no changed rule, whenever the head has an older matcher.
It is then distributed and activated like any other. Workers fetch all its rules, because an index cannot change its matcher. The pin carries the number, for a sweep's `where` and the decision log.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Who activates it | An operator's command: banned parcels would clear until somebody reads the changelog. The next rule change: that may be weeks away | The leader, at once |
| Queries before the activation | Withhold pins. A catalog that cannot append, for example with most nodes down, would then serve nothing | They use the old rule version, with its own matcher |
| Rebases and recalls across it | A flag that makes each of them take a separate path | The delta ends every rule's form and starts another, each with its matcher. The existing translation is then exact. A rebase joins again once the delta exceeds 1 MiB or costs more |
| A running part of a sweep | Rebase it | Start it again, because its `where` selected rows with the old matcher |
| Storing the number | In every version. Each writer of versions, such as a recovery, would have to copy it | Only where it changes |

None of the rejected options was built or measured.

**Cost.** A recall across the activation compiles the catalog twice, and is refused if that exceeds a delta's limit or the coordinator's memory. The first change after it measures every rule's compiled size again.
Version 3 stays in the engine as a few conditions, because version 4 mostly adds readings. `CompiledRulesTest` has 0.3.0's checksum for it. The checker implements the newest version and the one before it.

**Tests.** `MatcherUpgradeTest`, `SweepTest.appliesItsWhereWithThePinnedMatcher` and `PartTest.requestThatDiffersNeverAttaches`.
