# Shared health, and why screens miss with 320 clients

## Problem

Each client finds a paused or slow coordinator by paying for it. With 320 clients, `rack-stampede` missed 0.0035% of its screens, against a
target of 0.001%. The hypothesis was that a digest of all coordinators' loads, on existing packets, would remove those misses.

## Method

A run of `rack-stampede` misses a handful of screens, too few to compare designs. The *stress* variant has deadlines of 150 to 180 ms, pauses for 1% of the time,
35 sweeps a second, and every 10 s a rack that is slow for 6 s and two that pause for 0.6 s. Real runs took 40 s on nine eight-core machines, which lost
4 to 7 cores to the hypervisor. Simulated runs took 30 s with doubled packet costs. A cell lists the missed screens of each seed.

## Causes

| Cause, from the traces | Remedy |
| --- | --- |
| A screen on a paused coordinator was never hedged, because hedges against a slow rack had used up its client's budget | Part of the reserve is kept for silent coordinators. A hedge is refunded if the coordinator that it left was overloaded |
| A group's spare coordinators are in its own rack whenever the rack count divides the group count. Idle, they report no load, so each client paid for them in turn | When the preferred coordinator fails, its rack counts as full for first attempts too |
| A whole rack pauses. The first hedge is due after 50 ms, and its target is still finding that rack's workers and pin relay | Open |
| A live coordinator waits for a slowed worker | Open; no choice of coordinator helps |

| Simulated, of 97,000 screens | Missed | Pings/s |
| --- | --- | --- |
| Before | 34, 237 | 5,600 |
| The [thinner client](thin-client.md) | 50, 19 | 5,700 |
| And the refund | 32, 19 | 5,600 |
| And the reserve, with pings only to busy coordinators | 28, 14 | 2,600 |
| And the rack rule | 13, 5 | 2,400 |
| And the digest | 11, 0 | 1,500 |

About 11 misses of the first seed coincide with paused catalog replicas. Applying the rack rule only to silent coordinators, and not to stalling ones, missed 38, 17, 4 and 17, against 9, 6, 1 and 77.

## The digest

Commit 39b9c94 has it, and 8d6c9a4 removes it. Every pin request, pin reply and response carries a load and an age for each coordinator. Clients then ping no coordinator that they
avoid, and hedge to one that was alive 100 ms ago.

| Real, of 130,000 screens | Missed | Pings/s | Coordinators' cores |
| --- | --- | --- | --- |
| Before (4df7420) | 164, 440 | 1,580, 1,630 | 2.01, 2.19 |
| **Without the digest** (dcb8406) | 35, 97 | 1,390, 1,310 | 2.05, 2.00 |
| With it | 25, 423 | 890, 780 | 2.01, 2.16 |

The load generator lagged by 12 to 18 ms in all runs of the second seed. Two seeds cannot show that the digest is worse, but it is not clearly better, and it adds
200 lines and two bytes for each coordinator to every response. It was not kept.

**The wrong guess** was that news can reach a client in time. All its screens go to one coordinator, so when that one pauses, no response comes that could carry the news. The digest only improves the second
choice, and racks already predict that. A digest of suspect *workers* was not built: it would take two pin intervals to arrive, which is longer than a probe takes.

On a `rack-stampede` of 62 s, with its three rack faults closer together, Java callers and gateways each still missed 5 of 201,453 screens (0.0025%) and no sweep.

## `crash-recovery`

Seed 9201 misses about 500 screens at 13.9 to 14.4 s. Two catalog replicas are launched on old disks at 13 s, and a random pause stops a third from 13.97 to 14.36 s. No majority is then running on current
disks, so P7 promises nothing. The report names the cause `pin`, because it counts a replica as down only until its launch. A run of 22 s reproduced it (526 misses, all in those two seconds). Seed 9301 has no such
overlap, and missed none of 125,342 screens through two such restarts and the kills of an intake node and two coordinators.
