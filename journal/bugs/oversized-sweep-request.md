# One oversized sweep failed a client's other calls (K47)

**Found by** an independent tester (a model) of the clients. A sweep with 300,000 `where` items also failed a running screen.

**Cause.** A coordinator closes a connection whose frame has over 250,000 fields, and the client checked only the total size.

**Fix.** The client applies the limit of `where` itself, and bounds the list of stations, which had the same mistake.

**Test.** `RequestTest.refusesASweepWithMoreFieldsThanAConnectionAccepts`.
