# A full catalog refused an urgent ban

**Found by** independent testers (models). One more rule was refused at 500,000 rules, at 60 MiB, at 1,000,000 versions, and after small changes had filled the history.

**Cause.** The first three limits had no reserve. That of the history was open to every small change, so a program that edits rules could use it up, and the first refusal was also the last.

**Fix.** Changes of up to 4 KiB may exceed a version's limits by 10,000 rules and 1 MiB. A version past a limit takes any change that does not grow it. Small changes that only add rules have the last
32nd of the history to themselves, and 10,000 further versions. Additions alone cannot fill a history at the default heap unless they are large, because the limit of rules comes first.

**What cannot be fixed.** Every reserve is finite. Bans are rules, a worker holds all rules, and every version stays readable, so enough bans fill any machine. Nothing in a request tells an urgent ban from the
ten thousand before it.

The external contract leaves no way out. An acknowledged ban must survive, and old versions stay readable, so n distinct bans need space that grows with n. A replica of B bytes therefore has a last ban,
whatever the encoding. It can then refuse, forget a ban, or crash, and the contract's answer is the refusal, 413 `LIMIT_EXCEEDED`. A larger reserve only moves that point.

| Option | Outcome |
| --- | --- |
| Exempt small changes from all limits | Rejected. The replicas would exit at a snapshot of 2 GiB, and a version over 64 MiB could not be read or backed up |
| Drop the oldest versions | Rejected. Past decisions, recalls and idempotency keys refer to them |
| Let a rule file have 510,000 rules | Rejected. One import could then take the reserve |

**Tests.** In `HistorySizeTest`: `smallChangesFitIntoAFullVersion`, `smallEditsLeaveRoomForBans`, and the expected failure `smallChangeAlwaysFits`. Also `RuleChangeTest.refusesAChangePastTheLimitOfVersions`.

**Cost.** Small edits and deletions are refused a 32nd of the history earlier. The export of a version with over 500,000 rules must be cut to that before it is imported.
