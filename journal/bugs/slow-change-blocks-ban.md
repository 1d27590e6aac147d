# A large rule change timed out, and held back small bans

**Found by** an independent tester (a model) of the limits. A change that took over 11 s to validate always got 504, and its repeats delayed a small ban by 6 to 50 s.

**Cause.** The leader compiled a change inside its one slot for writes, and a refused change twice. The HTTP timeout and the wait for the workers grew with the number of rules, whereas the work grows with their list items.

**Fix.** A change that reads or compiles over 64 KiB of rules, the replaced and deleted ones included, gives up the slot and compiles on a second thread. It is then evaluated again in the slot, against the newest
state. `ChangeCache` returns the same command if the base is unchanged, and otherwise each rule's compiled size. A queued change whose caller has left is dropped. Both timeouts grow with the bytes.

Compiling in steps on the one thread was rejected, because a single rule can take seconds. A limit on the request's size alone would miss the deletion of large rules.

**Measured** on real processes on three cores, one run each. Each change has 1,500 rules and is sent twice, beside one ban a second.

| Change | Before | Bans | After | Bans |
| --- | --- | --- | --- | --- |
| 51 MiB, past the compiled limit | 504 twice | 2 of 5 got 504 | 413 after 11.8 and 9.6 s | 21, in at most 0.15 s |
| 48 MiB, valid | 504 twice | 5 and 8 s, and one 504 | 200 after 17.2 and 1.8 s | 8 in at most 0.18 s, and one in 9.9 s |

**Open.** That last ban followed the large change's commit. Its version contains the large change, so no worker can serve it before it has indexed that. Avoiding the wait needs workers that index a change before it is committed, which was not built. [ban-shortens-activation-timeout.md](ban-shortens-activation-timeout.md) has the measured wait.

**Test.** `LargeChangeTest`, with an expected failure for the open part.

**Cost.** A large change with `base_version` gets `VERSION_CONFLICT` if a small one overtakes it. Without one, it loses its compiled delta, so workers compile it themselves. The leader holds two map entries
for each changed rule meanwhile. A large change over HTTP can wait up to 60 s for its outcome.
