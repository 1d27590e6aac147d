# Catalog generations

## The problem

0.3.0 had three shortcuts past the witnesses. Replicas that all answered each other served after 5 s without them. A change that every replica stored was acknowledged
without them. And `--trust-catalog-disk` turned the checks off for as long as it stayed in a unit file. Each shortcut could split the history, so about 2,000 lines
detected splits and merged tokens, members and version ranges afterwards. Six wrong answers remained, all reproduced on real processes: a lost ban (twice), a reused version number,
a revived token (twice) and an omitted station.

## The decision

Prevent splits, and merge nothing.

- Every acknowledgement and every restart waits for most witnesses. They record the head version's hash, which covers the whole history.
- A generation is one Raft group. A seal or a recovery starts the next from a snapshot, in a new directory. Ratis's reconfiguration is not used.
- A recovery is the first phase of Paxos on the witnesses: they promise a generation and return their records. A read-only survey precedes it, so a refusal fences nothing.
- A change of the topology waits until the previous one is on most witnesses. Otherwise two changes of the witnesses could leave a recovery with a majority that has neither. Revocations are exempt.

`models/generation.pml` and `models/pin-seal.pml` check this, apart from changes of the witnesses, each with naive variants that fail.

## Options

| Question | Rejected | Chosen |
| --- | --- | --- |
| Forcing without running witnesses | A mode that skips them until they return. That is the flag again, and allows two catalogs | Most must run, on any disks |
| Version numbers after a forced recovery | The highest known plus 1,000, which a second forced recovery from the same disk repeats. An operator's guess | The latest wall time of the answering nodes, in milliseconds |
| An empty catalog | Always needing the command, which breaks the documented restore | It recovers by itself if most witnesses have records. It has no rules, so it answers no query |
| Authorizing the command | A token, which nobody can verify then. A flag with a nonce, which needs a restart | A request file in the data directory, which the replica deletes, and which expires |
| The first token | In the cluster file, which outlives every disk. A marker that the first start deletes, which configuration management would restore | The catalog generates it |
| A lost activation | A second round to the witnesses: 2,539 messages for one change with 350 workers, against about 2,190 | A restarted replica answers no pin until its newest version is active |
| Pins during a seal | Waiting for the new log's election | A replica that was current keeps answering. Its pin register is in memory, and a seal changes only one replica |

## What failed

- The first recovery required only the newest generation's record. Spin found the flaw: one witness records a seal, all disks return to before it, and that log acknowledges more. A log must now have every record since the last recovery.
- Ratis formats a directory without `raft-meta`, which deleted the first snapshot. The seed now has that file.
- Fields of `ClusterState` that only the merges used cannot be deleted. Stored commands name their base by a hash of the encoding, and unknown fields are encoded in another order.
- A survivor often stores the last acknowledged version without knowing that it is committed. A recovery therefore reads the unapplied entries, and keeps the versions that a witness or a later activation proves.
- A leader that was cut off from most workers could acknowledge nothing, although its followers reached them. It now steps down after 3 s.

## An independent check

Reading the code, recording clients' histories on real processes, and giving the random faults generations found these. Each now has a test.

| Flaw | Found by | Change |
| --- | --- | --- |
| A recovery served its newest version, and reported its new token, before most witnesses had them | Reading | It stores its seed on them first, as the second phase of Paxos. Waiting for the new leader's barrier would block until the operator had restarted the other nodes |
| A recovery kept the request ids of a log whose topology it had discarded, so it acknowledged a revocation that had no effect | Reading | Earlier requests get `OUTCOME_UNKNOWN` |
| A forced recovery on a clock that was behind repeated numbers, and let sweeps omit a lost station | Reading | The latest clock of all answering nodes, and a random jump if that is behind the known numbers too |
| The `tokens` of an old cluster file returned after the loss of every disk | Reading | They are ignored. Local clusters use another key |
| Of two recoveries at once, the higher gave up after its promises, which fenced the other | A unit test, once the timing had changed | It continues past a lower generation |
| After a recovery under load, a pending request stored log index 52 of the earlier generation in the new one. Every replica then called its disk old | Real processes | A request ends with its generation |
| Intake nodes acted on a change of a group that the earlier generation committed during the recovery, and then refused sweeps: 14 of 150 random runs | Random faults | A promise also refuses topologies. The recovery waits for every answering node's promise, and adopts its log's last topology |
| A replica announced its recovered generation before the seed was durable. After its crash, every replica had an empty log | Random faults | It announces afterwards |
| A late witness no longer stopped old disks that had passed its version, or had repeated only its newest revocation. 0.3.0 did | The deleted tests | It reports the head that a request replaces, and any lost revocation |

Seals from three replicas to five and back, with a replica killed or paused at each, and an upgrade from 0.3.0 with a seal and a recovery, kept P1 to P4 for 5,796 screens and 722 changes on real processes.

The checker took the predecessor of a version to be the next lower number, and reported 56 right recalls as wrong.

A survey's replies and its seed each carried the whole topology to or from every node, which is quadratic in bytes. Now a reply omits the members and groups unless its topology is newer than the recovery's, and the seed is a delta. With 400 workers no such message has 1 KB.
A recovery could also [lose a change of a group](../bugs/lost-group-change.md).

## Measured

One run on real processes went from three replicas to five and back to three others, with a screen every 20 ms and a rule change every 300 ms, on five shared cores.
All 1,069 screens had the right verdict, the slowest took 195 ms, and the 93 versions were consecutive.

## The cost

Changes and restarts wait while most nodes outside the catalog are down. After the loss of the catalog and most other disks, every client needs a new token.
