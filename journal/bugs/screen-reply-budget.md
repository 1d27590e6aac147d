# A stored screen got 429 beside a slow reader

**Found by** an independent tester (a model) of the clients. While one caller slowly read a large sweep, every screen of 1,000 scans got 429, after its scans were stored.

**Cause.** All large responses shared one budget, which is charged only when the response exists.

**Fix.** Screens' responses have their own budget, of a twelfth of the heap. If slow readers of screens fill that, the error is 504, which makes no promise about the scans.

**Test.** `HttpServerTest.answersScreensBesideASlowSweepReaderAndNeverRefusesOneThatIsStored`.
