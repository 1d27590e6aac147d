# A station had no replica group after a first start

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** An intake node was added to the cluster file after the first `cluster init`, and the cluster was then started. The node was ready, and every screen of its station got 400.

**Cause.** `cluster init` writes the groups once. A catalog placed further stations only when it recovered from other nodes' records, so a new cluster, or one that had lost every disk, took the file's groups as they were.

**Fix.** The first topology places them too, in the way that `node add` does. In a cluster that has already started, `node add` gives such a station its group.

**Test.** `FirstStartTest`.
