# One pause stopped all resends of a large backlog

**Found by** an independent tester (a model) of the resend buffer. With 45,000 unconfirmed screens, a pause of 0.5 s and a restart of the coordinators, no resend was confirmed on a healthy cluster.

**Cause.** A hedge timer that is over 15 ms late is taken for a pause of the client, and set again. One pass over that many timers took longer, so each was late again, without end.

**Fix.** A store is postponed once. Queries keep the old rule: their deadline ends it, and hedges would add to the load that makes them late.

**Test.** `DeadlineTest.resendsUnconfirmedScansAlthoughEveryTimerIsLate`. Its first form, with one busy task beside the timer, passed without the fix.
On real processes the backlog now falls from 49,282 to 2,241 within 24 s of the outage's end.

**The timers themselves** (N53) took over half of the client's thread at the limit, because each denied resend polled with its own. Such resends now wait in `DeniedResends`, whose one timer
tries the oldest of each station in turn. `StoreTest.backlogOfResendsCostsTheLoopFewEventsAndIsSentAfterTheOutage` bounds the loop's events. A waiting resend no longer pings its coordinator.
