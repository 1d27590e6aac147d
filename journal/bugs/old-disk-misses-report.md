# An old disk that missed the report displaced a current one

**Found by** a developer (a model), from a lead, on real processes. One replica was down while the others [reported old disks](current-disk-put-back.md). After a current disk was put back, the catalog served
without the acknowledged ban, and the current replica advised emptying its disk. Under the override it went on serving.

**Cause.** Only the running replicas marked their logs. The other old log looked current, and its newer term won the election.

**Fix.** A replica stores the random id of the session in which it last caught up. The report lists the sessions that joined the old log. The markers and the witnesses keep it, and pass it to each starting replica
before they answer it. A replica that finds its id there marks its log and stops.

An independent tester (a model) found that peers which restart before the report know no session of the absent replica. The report now names such replicas, and each compares its state with the report's.

| Option | Outcome |
| --- | --- |
| Recognize the log by its last term | Rejected. Both histories use the same terms |
| Always compare its state with the marker's | Rejected. A starting replica may not know that its last entry is committed, so a current disk could look old. That risk remains for a replica that the report names |
| Store the peers' session ids | Rejected. An old disk would have those of the current disks |

**Limits.** Under the override, a replica does not wait for the witnesses. If no marked disk is left either, it can be elected before it hears of the report. It then stops before its recovery ends, and every replica needs a restart.

**Test.** `OldDisksIT.oldDiskThatMissedTheReportYieldsToACurrentOne`.

**Cost.** That replica needs a second restart. One small file on each replica, and one message in the wire protocol.
