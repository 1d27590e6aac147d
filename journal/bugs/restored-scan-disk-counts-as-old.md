# A scan disk that is put back counts as old

**Found by** an independent tester (a model) of the operator's tools. Three intake nodes started on empty directories. One then got its complete disk back, as the manual advised, but sweeps still got 503.

**Cause.** By reading, the peers remember the start on the empty directory, which the original disk lacks. That is how a rollback is detected.

**Not changed.** The refusal is safe: the node may have confirmed scans on the other disk. The manual now names the missing step, `accept-loss` on that node, after which the tester's sweep had all scans.
