# Recovering a lost catalog

## Problem

The first release restored a backup into a catalog that had started from the cluster file. Four faults followed from that.

| Fault | Cause |
| --- | --- |
| With two added stations, a sweep returned 200 with 40 of 60 confirmed rows | The cluster file has no groups for added stations, and the restore then skipped all of the backup's groups |
| One version number meant two rule sets | Numbers continued from the backup, or from a trusted old disk |
| Revoked tokens worked again | They came from the backup and from the cluster file |
| A gateway answered 503 and reported ready | Its client had delivered a higher version, and readiness checked only the connection |

## Options

| Option | Outcome |
| --- | --- |
| The restore command asks the surviving nodes | Rejected. Between the catalog's start and the restore, the file's revoked `admin` token works. An import in place of a restore, and `--trust-catalog-disk`, bypass it |
| The catalog asks them before it serves | Chosen. One path covers the first start, total loss and the override |
| Keep the catalog's id after total loss, so that no node restarts | Rejected. Running coordinators would write their last pin back into a catalog that lacks its rules, and a stale one could write back an older version |
| Fill lost numbers with empty versions | Rejected. `GET /v1/rules?version=N` would return other rules than N had |
| Continue at exactly the highest recorded version plus 1 | Rejected. Nodes record in the background while every replica acknowledges, and an unreachable node may know more |

## Decision

An empty catalog's leader, and each replica with a trusted disk, read the witness record of the other nodes. The survey
ends when all have answered, or 10 s after the last answer once a majority has. The catalog commits the newest topology,
and skips 1,000 epochs and 1,000 versions. The price is that a first start needs a majority of the other nodes.

If a node saw a version above the restored one, the same rules are published under the first new number, with an empty
delta. Versions then never fall, so no client restarts. After the override, no coordinator or worker restarts either.

With no survivor, nothing tells a fresh token in the cluster file from one that was revoked before the backup: backups of
format 1 have no tombstones. The restore therefore replaces every token, in the entry that activates the rules.

## Limits

[late-survivors.md](../bugs/late-survivors.md) has since changed the survey, and [catalog-history-size.md](../bugs/catalog-history-size.md) corrects the last section.

- If most nodes lost their disks too, and every survivor starts over 10 s late, the catalog treats it as no survivor.
- If every survivor is over 1,000 versions stale, and the backup is no newer, only `--version-floor` prevents a reuse.
- With no survivor, the cluster file's tokens work until the restore.

## What failed

The first version counted restored versions with `head++`, which broke the second restore of a history with a gap. Gaps also
reached the console's default diff and the import's search for conflicts. Use `CatalogCodec.getPreviousVersion`, never `version - 1`.

## The cost of a long history

History is never truncated, because past verdicts and idempotency keys refer to it. Deltas stay in a memory-mapped
snapshot that is rewritten after every 16 MiB of log. Reading a version older than the previous one replays the history up
to it, and delays changes on that replica meanwhile.

| Measured on one AMD EPYC core, with 20 rules in each change | 20,000 rules, 20,000 versions | 200,000 rules, 10,000 versions |
| --- | --- | --- |
| Heap for each version; twice this while a snapshot is taken | 0.7 KiB | 0.7 KiB |
| Snapshot | 15 MB | 13 MB |
| Replaying the whole history | 1.2 s | 1.6 s |
