# The order of a scorer's settings is a generated class path entry

One digest must give one score, and a 0.5.0 cluster must keep its digest and scores through an upgrade and a rollback. The options were compared on paper; none was timed.

| Option | Outcome |
| --- | --- |
| Pass the constructor a sorted map | Rejected. It changes an order-sensitive scorer's scores, and users expect the file's order |
| A new digest only for unsorted settings | Rejected. A sorted cluster file would still claim a 0.5.0 digest that stood for an unsorted one |
| Hash the order in a new form of digest | Rejected. 0.5.0 could load no such version, so publishing, activating and each worker's report would need a gate |
| Store the order as a last class path entry of the copy | Chosen. 0.5.0 hashes that file like any other, so it verifies, copies and loads the version, and nothing is gated |

The earlier digest stays valid for a copy that is stored under it, and for packages of that copy. The cluster file never supplies it, because nothing shows that its order is the active one.

Under a digest of 0.2.0, a worker on an empty disk also compares the order with another worker's copy. A worker of 0.5.0 does not send it, so its answer confirms nothing for a scorer with several settings.
