# A killed upgrade left its batch drained (K140)

**Found by** an independent tester (a model).

**How it showed.** After SIGKILL, the repeated `cluster upgrade` recommended `--allow-outage`, or ended with a rack drained.

**Cause.** Only the killed process knew which drains were its own.

**Fix.** The command writes the batch's ids to a locked file before it drains, and deletes it after the undrain. The next command undoes the drains of each file without a lock, and names any other drained node.

**Rejected.** An owner of the drain in the topology. It would need cluster version 7, so it could not serve the upgrade to 0.6.0.

**Tests.** `DrainRecordsTest`, and `RollingRestartIT.upgradeCommandUndoesTheDrainOfAKilledCommand`. The script ran as a copy for 0.5.0 to 0.6.0.

**Cost.** The command needs a writable state directory. A repeat on another machine only names the drained nodes. If the operator drains the same node before the repeat, that drain is undone too.

**A repeat while the batch still starts** was refused with the advice to pass `--allow-outage`, as another tester (a model) found. The command now plans a second time as if the unready nodes were ready.
If that avoids the outage, it waits for them, and a refusal names them instead of the option. Test: `RestartPlannerTest.waitsForAStartingNode…`.

**A repeat on another machine before cluster version 7** stays open. For a batch of one node, 0.5.0 stores the same topology and the same audit event as for `shunt node drain`, so a repeat cannot tell whose drain it is.
Three ways to mark it were compared by reading 0.5.0. An unknown field in a member needs a replacement of that member, which `require_second_operator` can hold, and enters a hash that both releases must compute alike.
A pattern of drains in the audit trail is not atomic, and an operator can produce it. Upgrading without drains would give a cold node work in every upgrade.
