# Random faults in which stored data ages

**Problem.** Release 0.5.0 passed 15,000 seeds, and testers then found scans lost to the retention and repairs that never ended. A seed lasted 14 s with the product's file sizes,
so it never wrote a table, purged, scrubbed, changed the retention or let the planner replace a member.

## Options

| Option | Outcome |
| --- | --- |
| Store backdated scans before the usual run | Rejected by reading: a segment expires by the store's uptime too, so those never expire |
| A short retention in the usual run | Rejected by reading: its long sweeps, recalls and audit assume that nothing expires |
| Longer runs with the product's thresholds | A table needs 16 MiB and 10 minutes on each node. Not tried |
| **A kind of run of its own,** with `FileThresholds` drawn from the seed | Chosen. 300 seeds wrote 70,913 tables, and 1,388 nodes purged |

The safety check needs no model of the retention: a sweep may be refused, but an answer has every confirmed scan. Only the last sweep and the feed's check need to know what may have expired.

## What it finds

The same driver was applied to 0.5.0, with fixed low thresholds.

| Build | Seeds | An unexpired scan is refused after an increase | A group is never full | The feed lacks a record and a gap |
| --- | --- | --- | --- | --- |
| 0.5.0 | 200 | 2 | 3 | 6 |
| 0.6.0 | 300 | 0 | 0 | 0 |

Four of the six also fail on 0.6.0 with the fix of [the expiry gap](../bugs/expiry-gap-starts-after-delayed-record.md) undone, which these seeds found. The other two, 400000040 and 400000113, were not traced.
No seed showed scans that vanish from an answer of 0.5.0, and the load is too light to starve a reader.

## Wrong guesses

- With one death at a random time, 150 seeds of 0.5.0 showed no repair bug. Copies of a few thousand rows end at once. Deaths now follow the decommissions closely, often on slow disks.
- With two deaths and restarts, 10 of 200 seeds ended with a node that waited for its dead peers. That is the documented wait, because it cannot rule out an old disk. Runs with two deaths have no restarts.
- The load reuses scan ids on purpose, so repeated rows are counted by their key.

A power loss drops nothing from the spool's real files, so two thirds of the runs keep the spool in memory.
