# A current disk that was put back did not end the report of old disks

**Found by** an independent tester (a model) of the catalog, who followed the recovery table. The catalog stayed stopped, and the replica with the only current disk advised emptying it.

**Cause.** Before the [late node's report](unverified-restart.md), the old disks had elected a leader in a new term. Their logs therefore won every later election, and the witnesses held positions of that term, which the current log lacked.

**Fix.**

1. A replica that stops for this reason writes a marker beside its log. After a restart it opens no marked log. When a peer answers with an unmarked one, it sets its own aside and joins as an empty replica.
2. The stopped leader withdraws its positions from the witnesses. They keep one entry past the log with which it started, so another copy of the old disks is still refused.
3. If the old disks had accepted a change, no disk is current. The marker then yields only under the override, which [keeps one history's rules](diverged-old-disks.md) and the revocations of both.

Under the override, a marked log opens once every peer has reported a marked or empty one, or after 30 s.

| Option | Outcome |
| --- | --- |
| Document the steps that worked: empty the other disks, and use the override | Rejected. The obvious step would still end in advice that loses a ban |
| Apply the override automatically | Rejected. A disk that is only partly current would lose changes with nobody's consent |
| Copy the missing versions to the old logs | Rejected. It needs a second way to transfer the whole history |

**Limits.** A witness that is down from the report until the restart keeps its position, and so do all if the old disks had restarted before the report. The current disk may then be reported as old, and the override continues from it.

**Tests.** `OldDisksIT`, and `WitnessTest.retractionAdmitsOnlyALongerLogAndSparesLaterTerms`.

**Cost.** After the report, a restart of the replicas without the late node no longer serves. A log that was set aside stays on the disk until the operator deletes it. Three fields and one message in the wire protocol.
