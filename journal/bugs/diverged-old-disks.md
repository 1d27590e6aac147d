# Recoveries after old disks had accepted changes

**Found by** an independent tester (a model) of [the fix for a disk that is put back](current-disk-put-back.md), on real processes. A developer (a model) found the last row while writing the first row's test.

| It showed as | Cause | Fix |
| --- | --- | --- |
| The override served the rules from before the split, so the bans of both histories cleared | It discarded the log from the first number that any node knew with other rules | The committed versions from there on get new numbers. Only an unproven head is discarded |
| A revoked token worked for good | The old disks had reached a higher epoch. Their topology won, and replaced the witnesses' records | A recovery applies the revocations of its log and of every record. A witness keeps those that a later topology lacks |
| After a restart, old logs with an acknowledged ban were set aside without the override | Only the process remembered that they had changed | The marker holds the log's head, epoch and revocations. It yields only to a peer whose state contains them |
| One number meant the rules of both histories | A coordinator recorded no hash for a version that it had published itself | It records the position in the leader's reply |

**Limits.** The other history's rule changes are lost, and remain only in `old-log-*`. After a restart of the old disks, a change of members or a new token goes unnoticed if the current disk has a higher epoch.

A second tester (a model) found that applying both histories' revocations could leave no operator. The recovery now keeps those of its log in that case. [A later fix](tokens-created-on-old-disks.md) does so without a current disk.

The same tester found that [an earlier number could still mean two rule sets](split-found-too-late.md).

**Tests.** In `TrustedDiskTest`: `committedVersionsGetNewNumbersIfOldDisksUsedTheirs` and `revocationSurvivesTheHigherEpochOfOldDisks`. Also `OldDisksIT.diskThatLacksAChangeOfTheOldDisksIsNotCurrent`.

**Cost.** Such a recovery writes the renumbered versions to the log again, in one command. One field in the witness record.
