# `node add` of a catalog replica failed while the replica was copying the history

**Found by** the project's own list of known issues.

**Cause.** With one replica down, the next generation has no majority until the added one has the history. The command gave up after 15 s, although the change was in effect. `node remove` had the same limit.

**Fix.** The command repeats its request with the same `base_epoch`, for as long as the status shows the change and a running majority. The next generation's leader answers `VERSION_CONFLICT` only after most witnesses have the change, which confirms it.
A longer timeout was rejected: a request may take at most 60 s, and a history can have 1.9 GB.

**Test.** `ReplicaChangeTest`.

**Cost.** Each `shunt node` change reads the topology itself, in place of the client. A caller of the HTTP route still repeats it by itself.
