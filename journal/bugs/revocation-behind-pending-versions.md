# A revocation waited behind rule changes

**Found by** an independent tester (a model) of the catalog.

**How it showed.** With one catalog replica and most other nodes down, no version becomes active. After 16 rule changes, a revocation ended in `OUTCOME_UNKNOWN` and the token kept working.

**Cause.** The limit of 16 pending versions stopped the leader's whole write queue. The limit of 256 unfinished writes had the same effect, on the leader and on a coordinator, and the leader
counted writes whose callers had long given up.

**Fix.** A change of the topology passes the writes that wait for an activation, and has its own limit of 256. At that limit, the leader forgets the applied changes that no coordinator polls.
A rule change that a revocation of its token has passed gets `UNAUTHENTICATED`.

**Test.** `WriteBacklogTest`.

**Cost.** A node can hold 256 more requests.
