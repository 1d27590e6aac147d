# A clock slew counted as queueing (K19)

**Found by** an independent tester (a model) of the clients. After a time daemon had slewed a gateway's monotonic clock by 0.5 s, an idle cluster refused all its
screens with "the request waited in a queue". The same slew on a coordinator failed every sweep of its shard.

**Cause.** `DelayEstimator` took any rise of (receive time − send time) over its minimum for queueing, and the minimum followed at only 244 ppm. One direction
of a connection cannot tell a changed clock offset from a backlog.

| Option | Result |
| --- | --- |
| A sliding minimum | Not tried: it absorbs a real backlog, so `InputShedder` would stop shedding |
| Move the minimum once frames have been late for seconds beside an idle loop | Not tried: queries fail for those seconds, on each connection, and a slow link looks the same |
| Bound the delay by a round trip | Chosen. The offset cancels in a round trip, and a real delay is always part of one |

**Fix.** At most every 10 ms, a frame carries the send and receive times of the last frame in the other direction. That gives a lower bound of the offset, and
the minimum is raised to it. A frame's delay is also reduced by a tenth of the age of the last sample, the most that Linux can have slewed since, so the first
frame on an idle connection is not refused. A frame that seems 50 ms late gets a sample in reply even if no component answers it, which covers a stopped clock.

**The same mistake.** The token lease allowed clocks to differ by 5%. A token change now waits 1.5 s instead of 1.26 s, which covers two slews of 10% in opposite directions.
The other reads of the monotonic clock in the catalog, its Raft log and scan storage were then listed. Most are timeouts, hedges and rate limits, whose length affects no answer. Two can affect one:
a purge, which also needs the [other nodes' clocks](clock-step-purges-scans.md), and the end of a group's loss after retention plus 15 minutes, by when the same clock has expired the lost scans.

**Tests.** `ClockSlewTest`; all 8 cases fail if samples are ignored. `TokenRevocationTest.leaseOnASlowClockEndsBeforeTheWaitOnAFastClock`.

**Cost.** A new envelope field of 20 bytes, at most 100 times a second in each direction. The delay of a frame is underestimated by a tenth of the time for which its
sender has heard nothing, which can waste work on an expired request. After a slew, it is overestimated by up to one idle round trip, which decays at 244 ppm. After
a stopped clock, the requests of the first round trip are still refused.
