# A gateway deleted spooled scans during an increase of the retention

**Found by** an independent tester (a model). It is a regression from 0.5.0.

**How it showed.** The retention was raised from 30 s to an hour while the intake nodes were down. 30 s after their screens, a gateway deleted all 20 spooled scans as expired. A forced recovery had the same effect.

**Cause.** An increase stays pending until the intake nodes report, and [writes follow the previous retention](../decisions/retention-bound.md) meanwhile. The coordinators reported that refusal as permanent.

**Fix.** It is temporary while the end of the increase may admit the scan: if the scan is inside the new retention, or the retention of a recovered catalog is still unconfirmed.

**Test.** `QuorumWriterTest.refusalIsTemporaryIfAPendingIncreaseMayAdmitTheScan`.

**Cost.** Such scans stay in the spool until the intake nodes have reported.
