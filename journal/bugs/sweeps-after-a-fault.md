# Sweeps that time out after a fault has ended (not reproduced)

**Reported by** an independent tester (a model) as a lead: sweeps timed out for 3 to 8 s after a fault. Its script and the kind of fault are lost.

**Tried** once each on real processes: four intake nodes, three catalog replicas, one rule worker and one coordinator, with about 200 scans and 18 sweeps a second, and a deadline of 1 s.

| Fault | Of |
| --- | --- |
| A pause of 8 s | Three or four intake nodes, the worker, the coordinator, or all catalog replicas |
| Reads and syncs of 1 s, for 8 s | All intake nodes |
| A kill, which ends when the nodes report ready | Three intake nodes, or the worker |
| Dropped packets for 2 to 14 s | Three intake nodes, the worker, or all catalog replicas |

None of about 2,800 sweeps that started in the 10 s after a fault failed.

**Not tried.** A load near capacity, and a proxy that accepts a connection and discards its handshake, which would hold that connection for the handshake's timeout of 10 s.
After restarts under load, the [merge cycle](merge-cycle.md) would also explain it, and is fixed.
