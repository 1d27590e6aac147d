# The last check of 0.6.0

**Found by** an independent tester (a model), which wrote none of the code: no loss and no wrong answer from 0.6.0 in 24 histories, and one misleading error.

## Method

The tester listed the promises that had changed since 0.5.0, and extended the harness of earlier testers. It records each request and response over HTTP, a gateway and Java clients,
and checks them against a model of rules and scans that shares no code with the product. The extensions:

| Promise | A violation is |
| --- | --- |
| Recoveries and restores | A lost version that precedes the backup or is served afterwards, or a verdict that differs from the restored rules |
| A recall across lost versions | A flagged scan that it does not list |
| The time of a record | A lookup whose `from` is 3 ms to 3 s before a verdict, and that has neither its record nor a gap at its true time |
| Statistics with `from` and `to` | A minute's count below that of its ended screens, or above that of its records |
| Partitions of the feed | A record in two of 3 to 8 partitions after the finalization, or in none |

The checker detected each of 45 planted errors in at least one of three histories. A removed record that falls into a gap is reported under another name.

Most clusters had 3 catalog replicas, 3 to 6 intake nodes, 2 rule workers and 2 coordinators, as separate processes. Up to three shared 12 cores of a busy machine.
A history has 1 to 4 minutes of about 50 screens and 2 rule changes a second. A power loss discards the unsynced writes of the node's own ext4 image.

| Main fault | Runs | Screens; sweeps; recalls answered | Rows checked | Records checked, for each consumer |
| --- | --- | --- | --- | --- |
| Power loss of single nodes and of all | 4 | 18,710; 2,099; 480 | 573,464 | 832,008 |
| Restores of a backup | 4 | 23,292; 2,705; 607 | 669,511 | 1,032,009 |
| Upgrade from 0.5.0, rollback, upgrade and finalization, also with its clients and gateways | 4 | 22,906; 4,237; 876 | 759,700 | 1,013,466 |
| Changes of the retention, between 6 and 3,600 s | 3 | 19,937; 1,864; 829 | 429,082 | 720,258 |
| Wrong clocks, from 1 s to a day | 3 | 16,593; 2,024; 497 | 473,457 | 644,994 |
| Faults of every role and of the network at once | 2 | 10,250; 1,353; 298 | 256,296 | 358,785 |
| Recoveries from one replica | 1 | 6,325; 821; 214 | 211,545 | 241,668 |
| Changes of members | 1 | 6,592; 781; 215 | 238,365 | 404,094 |
| Full, failing and damaged disks | 1 | 6,003; 674; 189 | 202,419 | 231,123 |
| Scorers that throw, and bursts of load | 1 | 12,549; 930; 172 | 300,710 | 382,443 |
| **All** | 24 | 143,157; 17,488; 4,377 | 4,114,549 | 5,860,848 |

The runs combined faults: 404 kills or stops, 857 pauses, 154 network faults, 255 power losses of a node, 97 empty or old disks, 48 changes of the retention, 48 clock steps, 14 recoveries and 9 restores.

| Commit | Runs |
| --- | --- |
| Five commits from "Date records by the witnesses' clocks if the coordinator's is wrong" to "Let witnesses overrule a clock only after the finalization" | 13 |
| The last product code, "Count scans in statistics although their group's time zone is wrong". Every kind of fault above but changes of members | 11 |

## What held

P1 to P5, P7 to P9, and P6 apart from the late errors below. So did the checked promises on recalls, jobs, proposals, the audit trail, revocations, closed stations and resends.

- The restores lost 84 versions, all after their backups. 35 recalls across them listed every flagged scan.
- Lookups had to have 44,724 records, 9,504 of them with `from` beside a coordinator's wrong clock. 1,671 were absent, each inside a gap.
- 2,070 checks of the feed found a gap instead of the record. Each had expired, or preceded the loss of its coordinator's power or disk by under 1 s.
- 1,332 requests without a catalog majority and 12,260 with a revoked token all failed.

## The checker's notes

| Note | Count | Explanation |
| --- | --- | --- |
| An activation of scorers got 400, "no running worker holds" the digest | 6 | Each came within seconds of a restart of workers. It changes nothing, but 400 does not tell the caller to retry. **Left** |
| An error came over 200 ms after its deadline, at most 1.1 s | 218 | 216 over plain HTTP, 2 through a gateway; 153 in the run with bursts. No successful answer was that late. The shared cores are the likely cause, but there was no control |
| A request failed 3 to 10 s after the last fault | 116 | 67 timeouts, 43 `OVERLOADED`, 5 `OUTCOME_UNKNOWN`, and one 503 of an overloaded coordinator. Four of the five had a scan from before an increase of the retention. The others are likely from the shared cores, without a control |
| A final read or store got `OUTSIDE_RETENTION` | 14 | Its time was outside the retention, or had expired before an increase, as documented |
| A record was in two partitions | 12,533 | All were written before the finalization, as documented |
| A refused approval was audited; a repeated one was refused | 10; 3 | Bugs of 0.5.0. Each occurred while most catalog replicas ran it |

Five further reports were errors of the checker. After the corrections, all histories were checked again, and only the last report remains.

| Report | Cause |
| --- | --- |
| Refusals of reverts, recalls and a job after a restore | They named a lost version |
| Over a thousand wrong verdicts in one run | A client reverted the version of a restore. That changes nothing, because its predecessor is the backup's version. The model had returned to the lost rules |
| A record with an outdated version | It belonged to an earlier, cancelled request with the same `Idempotency-Key` |
| A minute's count was one too high | A record had two copies, 15 ms before and 43 ms after the minute's start, and the checker kept only the first |
| The opening of a station got 409 | It overlapped a closure whose gateway had been killed, and the station had changed after its `base_epoch` |

## Not checked

- Forced recoveries, restores without the witnesses' records, cluster ids, and the rollback of several disks at once. Proposals, and the audit of tokens, across a restore.
- The commands `cluster upgrade` and `cluster restart`: the harness restarted the nodes itself. Upgrades from releases before 0.5.0.
- What matching version 6 adds, and the reported `matching_version`: the scans have plain names and codes. Imports, sources, repeated rules, held proposals, `require_approval` and `require_second_operator`.
- Scorers that hang or exit, zones, repairs, tables of old scans, a full spool, a gateway's power loss, and P7 under partitions.
- Statistics of a minute within 6 s of a coordinator's clock step, or while most witnesses' clocks were wrong. Statistics under a retention below 600 s. A gap excused a lookup's record whichever coordinator it named.
- TLS, token expiry, limits, monitoring, the console, deadlines at scale, and several machines.
