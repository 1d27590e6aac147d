# A wrong clock purged confirmed scans (K1)

**Found by** an independent tester (a model) of the scan storage.

**How it showed.** One intake node's clock was stepped 10 minutes ahead, and it stored a valid scan dated 5 minutes ahead. After a rolling
restart, a recall answered 200 with 0 of 40 confirmed scans. In a second case the whole site ran a year ahead and was corrected, after
which every scan was refused.

**Cause.** Three mistakes added up.

1. A segment's age in uptime is corrected by how far its scans were ahead of the wall clock at the write. A fast clock made that lead 0, so
   both guards of a purge trusted the same clock.
2. A starting replica took over the highest watermark of any peer, and dropped its own rows below it.
3. Nothing lowered a watermark, and a recall without a window started at it, wherever it was.

## Fix

| Change | Why |
| --- | --- |
| Blocks are stamped with the lower of the wall clock and the steady clock | A step no longer hides the lead, even if all clocks step together |
| A purge also needs the clocks of most peers, which every repair message carries. A single replica uses the coordinators' | A node that *starts* with a fast clock has no correct one of its own |
| A replica inherits a watermark only at the end of its recovery, and only the lowest that a merge quorum supports. If that is inside the retention, it first merges from every peer that answers | One replica's watermark does not spread |
| A recall is refused with `PURGED_EARLY` while the watermark is inside the retention | The coordinator uses other replicas, or answers 503 |
| A watermark later than the wall clock is lowered at a start, or when a scan below it arrives and most peers' clocks agree | A corrected site stores scans at once, with or without a restart |

A lowered watermark leaves a purged range above it, and reads that overlap the range are refused. The store remembers the eight longest
spans in which it had no rows, so after a jump that has not been caught up with, the range starts in the future and sweeps work at once.
The refusal ends after the retention plus 15 minutes, when every scan that was valid at the correction has expired, or with `accept-loss`.

## Rejected

- **Only `accept-loss` resets the watermark.** Storing would stay down until an operator acts.
- **Not inheriting, or capping the watermark by the local clock without a purged range.** A replica would vouch for rows that it lacks.
- **Always assuming a lead of 15 minutes.** It needs no other clock, but keeps every segment 15 minutes longer. It is now only the fallback, when the peers' clocks are slow or unknown.
- **Keeping the purged range for good.** Sweeps would fail a year later, for scans that had been kept for a full retention.

**Tests.** `WrongClockTest`.

**Cost.** Slow or silent peers delay a purge by up to 15 minutes. After all clocks are set back by more than the grace, a recall without a
window gets 503 until the watermark has left the retention. Segments that were dated ahead and not yet purged at the correction stay until
their dates expire. The state files have new optional fields, and stay at format 2.
