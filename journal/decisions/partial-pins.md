# Pins that do not wait for an epoch

## Problem

On [the fleet](fleet-peak.md), 81% of the screens that missed during a zone's repair waited for a pin. A new epoch passed a replica and two levels of coordinators, each of which fetched and applied it before it answered.
Proposals and the checkpoints of recall jobs take epochs too.

## Options

| Option | Assessment |
| --- | --- |
| Replicas report an epoch late, and coordinators fetch it meanwhile | Not built. A copy's pin writes the epoch back at once, so every announcement would have to wait too, and the leader's own steps would work on an old topology |
| A reply has a hash of the fields that screens use | Not built. A change and its revert have equal hashes, so a pin could return the revert while only a minority has it |
| Sweeps under an earlier group configuration too | Unsafe: `models/group.pml -DUNPINNED_READ` fails. A removed member that has not heard of its removal answers without the newest scans |
| The catalog stores the epoch of each scope's last change | Not built. It would enter the stored hashes, backups, recoveries and the audit trail |
| **Each sender derives that epoch from consecutive topologies** | Chosen. A skipped epoch or a restart counts as a change of everything |

## Why it is safe

A partial pin is the coordinator's stable pin, which a majority already has, so it needs no write-back. It is given when a majority has answered the round, each with no newer rule version and no later change in the scope.
Whatever was acknowledged or returned before the round is on a majority, and so is reported by one of those replies. That gives P3, P4, and the tokens and stations.
For P8, a sweep's scope has the groups, so it sees the configuration of every writer. A screen may write under an earlier one, as a store under the token lease always could: `models/group.pml` lets the writer learn of a change at any time, or never.

`models/pin-scope.pml` holds in 30.8 million states with three epochs, which takes minutes; `models/check` uses two. Four naive variants fail.
Of 700 random-fault seeds from 210,000,001, only 210000618 failed: an injected scorer error ended a recall job, as documented, and `RecallDriver.awaitJobs` does not allow for that. The driver is unchanged.
A round that meets a new rule version and an unfetched epoch at once still waits for the fetch.

## What failed

The first version sent its fields in every request and reply. Those 9 bytes moved a simulated test of full coordinators from under 0.5% of missed screens to 0.58%, over its limit. They are now sent only while an epoch spreads.

**The gain has no measurement by itself.** On the virtual clock, screens get their pins while a topology's transfer is held back indefinitely (`PartialPinTest`).
Together with the [other changes](epoch-cost.md) and faster starts, `larkspur-zones` on 805 real nodes went from 7.4% to 0.040% of missed screens, and from 31% to 0.71% of sweeps. The screens that waited for a pin fell from 361,230 to 94.
Both runs are void, and used other machines. 98 of the 106 missed sweeps fell between the zone's loss and the end of the groups' shrink.
