# A gateway answered 200 long after the deadline

**Found by** an independent tester (a model), as a lead: answers came 620 to 695 ms after their requests, which breaks P6.

**How it showed.** With the gateway paused for 700 ms, 5 of 5 screens with a deadline of 300 ms got 200 after about 708 ms. Without the pause they took 8 to 13 ms. The tester's own runs were not repeated.

**Cause.** The deadline started when the request was read, so its wait in the socket did not count.

**Fix.** The server [reads that wait from the kernel](http-reconnect-collapse.md), on Linux. Those 5 screens now get 504. A paused gateway can still send nothing until it resumes.

**Test.** `QueryCommandsIT.gatewayAnswersNoScreenThatExpiredWhileItWasPaused`.
