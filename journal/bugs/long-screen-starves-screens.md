# A long screen starved every newer screen

**Found by** an independent tester (a model) of the limits: beside 30 screens of 10,000,000 matches, over half of the small screens failed with `cause=capacity`.

**Cause.** Workers run the earliest due task first. All batches of a screen were due an eighth of its timeout after it was sent. From 7.5 s on, each further batch of
a screen of 60 s therefore overtook every newer screen, although the coordinator had sent that one first. Admission shed the small screen when its time was nearly up.
One screen is enough, if it keeps the workers busy for that long.

**Fix.** If a screen has a timeout of over 2 s or over 512 rows, each batch is due after an eighth of the time that remains when it is sent. Other screens keep their order.

**Measured** on real processes on four shared cores: 87 of 148 small screens failed before, and 0 of 394 after. Of the large ones, 17 and then 16 succeeded.

**Test.** `LargeQueryTest.answersASmallScreenLateInALargeOne`.

**A regression.** Sweeps are due at their deadline, so short ones then overtook every such batch. A second tester (a model) kept one worker busy with sweeps of 400 ms, and a screen of 10,000 scans timed out at 30 s instead of taking 9.7 s.
With a batch due after at most 125 ms, that screen took 7.6 s while the sweeps got 429, as before (`LargeQueryTest.answersALongScreenEarlyBesideContinuousSweeps`).

That reversed the starvation: a third tester (a model) ran one screen that needed 22 s of its 60 s, and all 14 sweeps of 2 s timed out. The bound now applies only while the screen is behind the rate
that finishes it in half of its timeout. Those sweeps take 253 to 540 ms, and the second tester's screen 15.6 s, with no sweep refused. `answersSweepsEarlyBesideALongScreenThatHasSlack` failed before.

A fourth tester (a model) showed that a screen which yields fills its worker's window, so a later screen that needed 21 s of its 30 s timed out. Yielding only while no later screen was queued
let one waiting scan starve the sweeps again, as two more testers (models) found. The required rate now includes the later rows. That screen takes 22.3 s, and the sweeps about 250 ms.
`yieldsToNoSweepWhileALaterScreenLacksSlack` fails without those rows.

**Cost.** Such a screen yields to more urgent screens for its whole run. One that needs all workers for over half of its timeout still takes them from the sweeps.
While sweeps fill the workers, a lone long screen takes half of its timeout, and so is more likely to be repeated for a newer version: with a rule change every 10 s, a gateway's screen took 26.6 s of 30 s instead of 7.4 s, in one run.

**Replaced by one schedule.** The rule above yielded only while the screen was ahead of a rate, so one that needed over half of its timeout never yielded, although it had slack.
A batch is now due when the screen's finished rows plus an allowance would have run. The allowance is half of the slack, with the later screens' rows counted, and at most four times the screen's own work, which keeps a small screen with a long deadline prompt.
All earlier tests pass unchanged, and so does the expected failure, which is now `answersASweepBesideAScreenThatNeedsOverHalfOfItsTimeout`. It was not measured on real processes.

**Open before that.** A screen that has waited behind another starts behind schedule. Beside two such screens, a tester (a model) saw 4 of 19 sweeps time out, against 8 of 14 in 0.2.0.
