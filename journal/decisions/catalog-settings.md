# Settings that the catalog owns

## Problem

The catalog took `retention_s` from the cluster file once. A later edit passed validation and had no effect, and the only way to change
the retention was a new cluster. No option below was measured; they differ in which cases they get wrong.

## Detecting an edit of the file

| Option | Outcome |
| --- | --- |
| The file must equal the catalog | Every `cluster set` would keep each node from restarting until its file is edited |
| `cluster init` records the first values in the file | It misses the files of earlier releases, and refuses a valid edit before the first start |
| Each node records its file's values in its data directory | It misses a node on an empty disk |
| **The catalog keeps each setting's first value and its newest 31; any other value is an edit** | Chosen. It misses only an edit back to an earlier value |

A node checks when it first becomes ready. Earlier, a catalog replica may still be replaying topologies from before the change.

## A longer retention

The purge watermark never falls, so it already refuses sweeps of purged scans. But a watermark inside the retention used to prove a wrong
clock, so after an increase every recall without `from` would get 503, and recovering replicas would distrust their peers.

The first idea was to keep everything before "time of the increase minus the old retention" expired. That lets the leader's clock refuse
scans, and refuses ranges that are complete. Instead, that time, plus a minute for propagation, only decides whether a watermark is premature.
Purging never reads it.

A replica that has missed the increase still purges by the old retention. A recall would silently skip those rows, so each slice carries
the reader's retention, and such a replica answers `UNAVAILABLE`.

An intake node's heap limit followed the file's retention, 128 MiB by default, which an online increase would have exhausted. It is now at
least 2 GiB, and `HeapLimiter` bounds the resident size as it does for the other roles.
