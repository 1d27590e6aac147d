# Under the `hedge` baseline, a recall waited for lost reads until its deadline

**Found by** `bin/shunt simulate random-faults --seed 280004750`: a coordinator still had a running query after the load. Seed 280007984 had the same symptom.

**Cause.** The network lost the tasks that read one slice from three of its four replicas, and the baseline hedged each of them. A read gets no
second task on a replica where one still runs, so no replica was left for its quorum of two. Only a probe detects a lost task. The product's
`HealthRule` probes for replaced tasks, but `Hedging` never saw them. The default policy was not affected.

The part's root later got its result from another coordinator. It did not send its cancellation, because the first coordinator had just been
removed from the cluster. That is unchanged: a cancellation only saves CPU time, and a part ends at its deadline.

**Fix.** `Hedging` passes a replaced task to `HealthRule` once it is 1 s old. Probing sooner would give the baseline the product's failure
detection in short queries. The benchmarks of the baseline were not repeated.

**Tests.** Both seeds are in `RandomFaultRunTest`.
