# A long screen starved every newer screen

**Found by** an independent tester (a model) of the limits: beside 30 screens of 10,000,000 matches, over half of the small screens failed with `cause=capacity`.

**Cause.** Workers run the earliest due task first. All batches of a screen were due an eighth of its timeout after it was sent. From 7.5 s on, each further batch of
a screen of 60 s therefore overtook every newer screen, although the coordinator had sent that one first. Admission shed the small screen when its time was nearly up.
One screen is enough, if it keeps the workers busy for that long.

**Fix.** If a screen has a timeout of over 2 s or over 512 rows, each batch is due after an eighth of the time that remains when it is sent. Other screens keep their order.

**Measured** on real processes on four shared cores: 87 of 148 small screens failed before, and 0 of 394 after. Of the large ones, 17 and then 16 succeeded.

**Test.** `LargeQueryTest.answersASmallScreenLateInALargeOne`.

**Cost.** Such a screen yields to more urgent screens and sweeps for its whole run.
