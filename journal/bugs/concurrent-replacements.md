# Concurrent replacements passed the check for other copies

**Found by** an independent tester (a model) of the [check in the HTTP API](http-replace-without-check.md). Four concurrent requests replaced all replicas of a group without `allow_data_loss`, and no member had the confirmed scans.

**Cause.** Each check counted the other three replicas. The catalog compared `base_epoch` only with changes of the same member. `node replace` had the same race.

**Fix.** Both send the epoch of their check as `copies_checked_epoch`. The catalog refuses the replacement if a replica of the node's groups has changed since.

**Test.** `TopologyChangeTest.checkedReplacementConflictsWithTheLaterReplacementOfAPeer` and `ReplaceNodeTest`. In the tester's cluster, one of the four requests now succeeds, and a sweep returns all scans.

**Cost.** One new field of the protocol, which an older catalog ignores. A replacement that races with any change of a peer gets `VERSION_CONFLICT` and must be repeated, even if it was safe.
