# A silent name server blocked every reconnect (K142)

**Found by** an independent tester (a model).

**How it showed.** After a partition of 3 s, all queries failed for 60 s.

**Cause.** The JVM refreshes a stale address on the calling thread, and every connection waited for that one call.

**Fix.** After 100 ms, a connection uses the host's last addresses, and the lookup continues.

**Test.** `HostResolverTest`.

**Cost.** With slow DNS, the first attempt after a change of address uses the old one.
