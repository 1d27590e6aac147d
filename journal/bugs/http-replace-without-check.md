# The HTTP API replaced an intake node without a check

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Two of a group's three replicas were down. `node replace` refused one of them, and `POST /v1/nodes/replace` accepted it.

**Cause.** The check for other copies was in the command line. It also accepted a cached status, which can show the previous machine of a peer that has just been replaced.

**Fix.** Both use `ReplacementCheck`, which waits for a status of the catalog's epoch. The route's override is `?allow_data_loss=true`.

**Test.** `ReplaceNodeTest`.

**Cost.** The replacement of an intake node reads the status of all nodes first.
