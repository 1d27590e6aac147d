# A killed `node replace --dir` could not be repeated

**Found by** an independent tester (a model).

**Cause.** Once the first command had started the new process, the second refused it as a running node.

**Fix.** The command leaves a file with the new address from the erasure until the node is ready. A repeat that finds it beside a running process only waits for that process.

**Test.** `MembershipIT.reliesOnReplacementOfDeadNode`.
