# A read error deleted an intact Raft segment (K84)

**Found by** independent testers (models), with one injected EIO at the start of the only current replica. The ban in that segment was lost.

**Cause.** `CorruptionPolicy.WARN_AND_RETURN` applies to every `IOException`. Both our check of the segments and Ratis's own load took a failed read for a torn entry, and deleted or truncated the file.

**Fix.** `SegmentFiles` reads each file whole, lets a read error end the session, and parses in memory. It cuts a torn tail itself, so Ratis runs with `EXCEPTION`.
Ratis also reports an unreadable snapshot digest as "no snapshot", which now fails the start too.

**A bug of the fix.** Ratis never closes a log that fails to load, so each retry leaked its cache eviction thread. An unrelated test found one by its name. The failed start now interrupts it.

**Tests.** `FileRecoveryIT.keepsASegmentAfterAReadError`, `keepsASegmentThatRatisFailsToLoad`, and one over every truncation and corrupt byte of a segment.
A link to `/proc/self/mem` was no way to get a real EIO: with it in place of a segment, the replica started without an error.

**Cost.** Shunt parses Ratis's segment format itself, in 15 lines.
