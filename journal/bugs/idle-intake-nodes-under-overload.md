# Intake nodes stayed idle while overloaded rule workers scored

**Found by** the [comparison with Flink](../decisions/flink-baseline.md#with-the-same-cpu). At 5,000 scans/s, which its workers could almost carry, a cluster refused 17% of its screens. Its intake nodes used a fifth of their CPU limit.

The simulator showed the same at 6,000 scans/s, where no scoring task reached an intake node:

```sh
bin/shunt simulate --workload workloads/screens-only.json --seed 11 --set warmup_s=2 --set duration_s=4 --set 'faults=[]' --set rules.count=500 \
  --set cluster.rule=3 --set cluster.coordinators=1 --set cluster.catalog=1 --set cluster.cpu_limit.rule=0.75 --set cluster.cpu_limit.intake=0.3 --set scans.rate_per_s=6000
```

**Cause.** A coordinator learns a worker's utilization only from replies to tasks and probes. Once the intake nodes have reported that they are full, plans avoid them, and without sweeps nothing renews that report.

**Fix.** While screens have a backlog and the intake nodes count as over half busy, the coordinator probes those that it has not heard from. The simulated cluster then answers 5,200 scans a second instead of 4,100.
`ScreenOverloadTest` covers it. The real run was not repeated.
