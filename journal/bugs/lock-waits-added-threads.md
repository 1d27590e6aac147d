# A synchronized scorer got about 30 threads

**Found by** an independent tester (a model) of the [fix for partly blocking scorers](partly-blocking-scorer.md), which caused it. With 2 ms of CPU time under `synchronized`, one sweep made 248 to 603 screens time out.

**Cause.** The wait for the scorer's own lock counted as blocked time. Each further thread lengthened it, and the sweep's rows queued at the lock, ahead of more urgent ones.

**Fix.** A call's blocked time excludes the CPU time of the calls that finished meanwhile, and is 0 if it waited for a monitor.

**Measured** with the tester's scripts, one run each: no screen failed, with 14 scorer threads, and the partly blocking scorer still answered 800 of 800.

**Test.** `BlockingMeterTest`.

**Cost.** A scorer that blocks on only some rows gets further threads only until its calls fill about one core. A scorer that blocks while it holds a lock other than a monitor may still get many threads; that was not run.
