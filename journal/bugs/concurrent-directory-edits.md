# Commands with `--dir` left the cluster file and the catalog with different members

**Found by** an independent tester (a model) of the operator's tools.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Of two concurrent `node add`, one node was missing from the file, and no command could start it | Each command saved the copy of the file that it had read at its start | Every edit reads the file again under the directory's lock | `ClusterDirectoryTest` |
| An interrupted `node remove` could not be repeated, and `cluster up` then waited for the removed node | The file was edited only after the node's drain, and the catalog refused the repeated removal | The file is edited first, and a repeat completes what is left | `MembershipIT.completesAnAdditionAndARemovalThatOnlyTheCatalogHas` |

**The same mistake.** The stale copy also put back a token that `token revoke --dir` had removed. An interrupted `node add` could not be repeated either, and now takes the addresses that the catalog has.

**The first fix was incomplete.** A second tester (a model) interrupted `node add` after its edit of the file, and the repeat was refused as "already a member". It now starts and awaits the node.
An addition after an interrupted removal took the old process for the new one, and now stops it first (`MembershipIT.restartsTheProcessOfAnInterruptedRemovalWhenItIsAddedAgain`).

**Cost.** Both commands read the topology once more.
