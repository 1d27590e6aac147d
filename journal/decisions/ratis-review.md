# Ratis 3.3.1 against the Raft paper

## Problem

Three faults of Ratis lost acknowledged bans ([below a snapshot](../bugs/stale-entries-below-snapshot.md), [in queued appends](../bugs/queued-appends.md)). A developer (a model) therefore read
its append, commit, truncation, snapshot and election code for more. Reads, leases, streams and reconfiguration were not reviewed, because Shunt uses none of them.

## Options

| Option | Assessment |
| --- | --- |
| Patch or replace Ratis | Not built. A new log needs a migration of the stored format, and would start with no history of tests |
| **Restrict what Ratis sees** | Chosen. Most faults need two requests in progress, or a write in the queue. `RequestSequencer` rules out both |

## Findings

"Test" means that a test in `RaftRulesIT` or `FileRecoveryIT` fails without the remedy. There, two scripted peers drive one real replica. A named test is in `RaftRulesIT` too, and covers the remedy of a behavior that was found by reading.

| Behavior | Effect | Remedy | Evidence |
| --- | --- | --- | --- |
| An append checks the term under the server's lock, and stores its entries after releasing it. A candidate waits in between for its election to end | The replica votes for a log without the entry, and also acknowledges the entry. Only the witnesses' fence stood in the way | One request at a time | Test |
| After an installation the log is purged, but the latest snapshot is still the previous one until it is loaded | A vote for a log that lacks committed entries | The snapshot is registered before the next request | Test |
| A request without a previous entry counts it as index 0, not −1 | The follower commits one entry that it never compared | The commit index is capped | Test |
| A snapshot of a prefix of the log resets the writer's position | The next append closes the server | The prefix is committed instead | Test |
| Entries that are read at a start count as flushed | [An acknowledged entry is not durable](../bugs/unsynced-log-files.md) | The last segment is written again and synced | Test |
| A truncation shortens a closed segment, and then renames it | After a kill in between, its name is wrong | It is renamed at the start | Test |
| A full disk leaves an empty `raft-meta.bootstrap` | The log never opens again | It is deleted at the start | Test |
| After a truncation, a write completes at once if its index was flushed before | An acknowledgement before the fsync | With one append at a time, its last write always flushes | `repeatedAppendIsNotAcknowledgedBeforeItsFlush` |
| A truncation can replace a segment by one of the same name | Shunt's own check saw no reason to sync the directory | It syncs after each overlapping append | `syncsASegmentThatReplacesOneOfTheSameName` |
| A leader omits a purged previous entry | Entries are accepted without a comparison, or refused forever | It sends the snapshot | `leaderSendsNoEntriesWithoutThePreviousOne` |
| An installation clears the write queue, and a second one can lose its reload | Lost writes, or a state machine that spins | It waits for the flush and the reload | `snapshotWaitsForQueuedWrites`, `snapshotWaitsUntilThePreviousOneIsLoaded` |
| A candidate becomes the leader of its current term after releasing the lock | After a long stall of that thread, a leader without votes | Only a term with counted votes gets appenders | `termWithoutCountedVotesGetsNoAppender` |
| A snapshot's chunks carry the sender's current term | A deposed leader poses as the new one | Chunks are sent only in the term that it won | `leaderSendsNoSnapshotInATermThatItDidNotWin` |
| A candidate that cannot store its term stays one, and requests no votes | No leader after the disks are freed | The log is reopened after 7.4 s of that | `candidateThatCouldNotStoreItsTermStandsAgain` |

The leader's commit rule, the comparison of logs in a vote, and the conflict check of an append agree with the paper. A heartbeat's reply never raises a match index.

## Cost

A follower's commit index waits for its unfinished append. Each start reads the log twice, rewrites at most one segment, and checks the snapshot's checksums and digest. No stored format changed.

## Wrong guess

The test of the vote during an installation passed at first without the remedy. Ratis reads the directory again if it knows no snapshot, so the fault needs an earlier one.
