# Scans were written by the cluster file's replica groups (K4)

**Found by** two independent testers (models), of the scan storage and of the operator's tools.

**How it showed.** `cluster init` ran on a file without its generated sections, and generated other groups. After a coordinator's restart,
the sweep of `intake-0` listed the scans of `intake-1`.

**Cause.** A row stores its station as a group id and an index. `QuorumWriter` and `ScanReplica` kept the first definition of a group that
they saw, which was the file's, while the planner used the catalog's.

**Fix.** Both ignore the groups and the retention of epoch 0. They also follow a later redefinition, because a restore replaces the groups
with which an empty catalog began. Replacing only the writer's routes was rejected: replicas would still read by the file's indexes.
The other users of groups and retention (the planner, the routing and discovery) either run after a pin or only choose a coordinator.

**Tests.** `GroupDefinitionTest.writesAndReadsByTheNewestGroups`.

**Cost.** An intake node loads its segments at once, but merges from its peers only after it has reached the catalog.
