# Event loops shared one `Mac` (K18)

**Found by** an independent tester (a model) of the engine. With two or more loops, members failed each other's handshakes: "the peer did not prove that it has the cluster secret".

**Cause.** All loops of a coordinator use one `ClusterKey` and one `RevokedCertificates`, and neither was thread-safe.

**Fix.** Both synchronize. Only handshakes take these locks.

**Other shared state**, by reading: the transport's `MemoryBudget` and `HeapBudget` share an `AtomicLong`; `LoopGroup` and the lists of loops and listeners are
copy-on-write; `TokenLease` publishes an immutable record through a volatile field; loops exchange immutable messages. No unsynchronized mutable static collection was found.

**Test.** `ClusterKeyTest` fails without the lock. A test of 200 concurrent reloads of 30 revoked certificates lost no key even without the lock, so it was dropped.
`RevokedCertificatesTest` instead holds one thread inside its search while another reloads the keys.
