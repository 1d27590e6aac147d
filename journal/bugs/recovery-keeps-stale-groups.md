# A recovery or a restore kept members that could never serve

**Found by** independent testers (models).

| How it showed | Cause | Fix |
| --- | --- | --- |
| An added station's group that had never started kept its dead members after a recovery | A recovery can lose the last epoch, which may have started the group, so it took no group as empty | The start takes two epochs, like a [change](lost-group-change.md). In the first the group is started and still empty, so no write is confirmed. A recovery that is not forced keeps the other empty groups |
| After a recovery from older records, a restore kept a group's former members, and sweeps got 503 | A started group was taken to be on new disks | If the backup has the same [cluster id](../decisions/cluster-identity.md), its later members win. Sweeps before the restore are refused until `accept-loss`, because the former members may have confirmed scans |

**Tests.** `GroupAdoptionTest.keepsAGroupEmptyAfterARecoveryOnlyIfNoStartCanBeLost`, which replaces `takesNoGroupAsEmptyAfterARecovery` and keeps its check for forced and unfinalized recoveries,
`confirmsNoWriteToAGroupUntilMostWitnessesHaveRecordedItsStart`, and `ClusterIdentityTest.restoreAfterForcedRecoveriesFromOlderRecords…`.

**Cost.** One more epoch for each added station.

**Limit.** After a forced recovery any epoch may be lost, so the group may have scans, and waits for its members like a started one.
