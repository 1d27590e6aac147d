# `shunt screen` withheld its verdicts (K40)

**Found by** an independent tester (a model) of the clients. With two replicas down, the command printed nothing for up to 10 minutes.

**Cause and fix.** It waited for the write before printing. It now prints first, says that the scans are not stored yet, and then waits; its exit code tells the outcome.

**A neighbor (lead L17).** A client held finished verdicts for an unconfirmed write until 30 ms before any deadline, so a short pause turned them into a timeout. It now
leaves a tenth of the deadline if that is more.

**Tests.** `UnconfirmedScreenIT`; `StoreTest.deliversUnstoredVerdictsAlthoughTheClientPausesShortlyBeforeADistantDeadline`.
