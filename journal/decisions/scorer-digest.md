# Identifying scorers

**Problem.** The catalog held a hash of the scorers' class names and settings, but not of their code. With a replaced jar
and half of the workers restarted, one scan gave 15 `block` and 25 `clear` at one rule version. Changing a setting needed a new cluster.

These options were compared by reasoning; only the chosen ones were built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Where the digest is stored | In each rule version: it would change a stored format and rebuild every index for a rollout | In the topology, which every pin already reads from a majority |
| Who computes the first one | The catalog: only workers have the jars. The first worker to report: one odd machine would disable the rest | The catalog starts with the old hash of the settings, and its leader replaces that by the digest that most workers report. New and upgraded clusters take the same path. Stand-ins have no code, so their digest is unchanged |
| Rollout | Restart half, activate, restart the rest: it halves the scoring capacity, and restarting all first is an outage. Reload without a restart: a crash in between loses the active version | Each worker copies its class path into its data directory, and after a restart also loads the active version from there |
| A worker with other scorers | Refuse its tasks, as before: an intake node would stop serving reads | It fails only the scoring of each row, which then moves |

The copy also closes a second way to mix versions: a class loader reads lazily, so a jar that is overwritten under a running worker
could supply new classes under the old digest.

Names can only be appended. Scores travel by index, and old rule versions stay readable and may name any earlier scorer.

Checked on real processes: a cluster with a custom jar, created by d38593a, adopted a digest at its first start. After the jar was
replaced and every node restarted, it still scored 100, and after `shunt scorers activate` it scored 900. `ScorersIT` covers partial restarts.
