# A diverged catalog replica kept serving (the second defense against K56, K57 and K2)

**Found by** independent testers (models) of the catalog. Three faults of Ratis each let a replica apply an entry that was never
committed. The replica reported ready, was elected, and its next version silently dropped an acknowledged ban.

**Cause.** A command named only the numbers of the version and the epoch that it follows. One that did not fit was ignored.

**Fix.** Each command names its base state by content (`CatalogStateId`). A replica that was never in that state rejects the command,
and counts the rejection in its replicated state. A rejection does not tell whether the leader or the replica is wrong, so
`DivergenceDetector` lets the majority decide:

- A replica serves only after a majority has confirmed its state: at its start, and after each rejection.
- A new leader proposes nothing until a majority has exactly its state, and steps down after 3 s without that.
- Replicas compare states once a second. One that a majority contradicts leaves the log, and says that its disk must be emptied.

| Option | Outcome |
| --- | --- |
| Stop on any command that does not fit | Rejected. One diverged leader would stop every correct replica, again at each replay |
| Only reject the command | Rejected. The diverged leader applies its own command, and pins spread its version before any follower rejects it |
| Confirm the base of every command first | Rejected. It adds a round trip to each change, and these faults strike followers |
| Count only peers that are at least as far as the replica | Tried. A restarted replica stayed unready beside a peer that applied slowly (`PinTest`) |

**A second bug.** The comparisons' connection attempts to a dead replica postponed `TopologySubscription`'s move to the next one forever,
which `TopologySubscriptionTest` caught. Any frequent sender could do that. Only the first disconnect now sets the timer.

**Limits.** This detects a divergence and does not prevent one. A follower that has applied an uncommitted topology is merely ahead until
the next committed change, and pins can spread that topology meanwhile. A diverged majority outvotes a correct replica.

**Test.** `DivergenceTest`.

**Cost.** Catalog format 3, which 0.2.0 cannot open. About 90 bytes for each command, and one exchange between each pair of replicas a second.
A start, and the first change after an election, wait for one more round trip.
