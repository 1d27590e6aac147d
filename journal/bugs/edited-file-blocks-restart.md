# A replica counted the members of an edited cluster file (K133)

**Found by** an independent tester (a model). One of three replicas was down, a fourth was in the file, and a survivor restarted before `node add`. It never rejoined.

**Cause.** The first generation took its replicas from the cluster file, while Ratis used the configuration in its log. By reading, a quorum gate that counted four could also release an acknowledgement without the witnesses.

**Fix.** A session of the first generation compares Ratis's configuration with its own, at the start and every 250 ms, and reopens with Ratis's. That also covers an empty disk, and needs no new file.

**Tests.** `ClusterFileMismatchIT.majorityRestartsAndAdds…` and `emptyReplicaCountsTheReplicas…`. **Cost.** With an edited file, the log is opened twice.
