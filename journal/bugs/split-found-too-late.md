# After the override, a number meant the rules of both histories

**Found by** an independent tester (a model) of [the recovery from diverged old disks](diverged-old-disks.md), on real processes. Old disks acknowledged versions 2 and 3. After the override with a current disk, version 2 had that disk's rules.

**Cause.** A witness kept only its newest active version. The recovery therefore found the split too late, or not at all if the other history was longer.

**First fix.** A witness keeps the latest 64 active versions that it has seen since the last recovery. The recovery renumbers from the first that differs from its log.
That still failed after 65 changes, or if the nodes that saw the first one were down.

**Second fix.** Each version has the id of the replica process that wrote it. Two histories split only at a restart, so their ids differ from there on. A replica reports its
history to each witness as ranges of versions with one writer, so a late node learns all of it. A number with two writers is ambiguous:

| Found | Effect |
| --- | --- |
| While old disks serve | They stop, even if they have passed the late node's version |
| By an override | The versions from there on get new numbers |
| By an empty catalog, or after an override that missed the node | The topology lists the numbers, and reads of them are refused |

| Option | Outcome |
| --- | --- |
| Treat every number above the last match with a witness as ambiguous | Rejected. A late node has versions of both histories, so a match proves nothing, and a disk that is only old would lose sound numbers |
| Report hashes at doubling distances | Rejected. It too renumbers sound versions, and makes every report large |

**What no fix can cover.** Suppose that the old disks are replaced, and the few nodes that saw their changes are down. Every running node is then as after a plain restart with those nodes down,
which must serve every version (P7, CAT-1). `numberOfAHistoryThatNoRemainingNodeSawBecomesUnreadable` is the expected failure. A report also covers only the last 1,000 writers, which is one
for each change of leader that a rule change follows.

**Tests.** In `TrustedDiskTest`: `everyNumberThatOldDisksUsedBecomesUnreadable`, `numberBeforeTheRecordedVersionsBecomesUnreadable`, `lateNodeKnowsWhereTheHistoriesSplit`, `lateNodeStopsOldDisksThatHavePassedItsVersion`,
`restoredNumberThatOldDisksUsedBecomesUnreadable` and `numberBecomesUnreadableWhenTheOnlyWitnessOfTheOtherHistoryReturns`. `diskThatIsOnlyOldKeepsItsNumbers` guards against false alarms.

**Cost.** 9 bytes in each version. About 20 bytes for each range: at most 4 in a request to a witness, 1,000 in the first on a connection, and 2,000 in a record, beside 64 version ids.
A change that was repeated exactly on the old disks counts as another history.

An independent tester (a model) of the second fix found three more bugs on real processes:

| It showed as | Fix | Test |
| --- | --- | --- |
| `rules import` failed, because it reads the versions that the history lists | The history omits ambiguous ones | `historyListsOnlyReadableVersions` |
| The next override renumbered every version after an ambiguous one | It ignores numbers that are already refused | `laterOverrideKeepsTheVersionsAfterAnAmbiguousOne` |
| A node that returned after a restore dropped its ranges unreported | It keeps them if the catalog succeeds its own | `restoredNumberThatOldDisksUsedBecomesUnreadable` |

**Open.** A tester (a model) found that a current disk is itself called old if the other replicas restarted on their old disks before the report. The override then recovers without loss.
The likely cause is that `CatalogWitness.retractPosition` goes back only to the start of the reporting process. See [its own entry](current-disk-needs-override.md).
