# A killed upgrade left its batch drained (K140)

**Found by** an independent tester (a model).

**How it showed.** After SIGKILL, the repeated `cluster upgrade` recommended `--allow-outage`, or ended with a rack drained.

**Cause.** Only the killed process knew which drains were its own.

**Fix.** The command writes the batch's ids to a locked file before it drains, and deletes it after the undrain. The next command undoes the drains of each file without a lock, and names any other drained node.

**Rejected.** An owner of the drain in the topology. It would need cluster version 7, so it could not serve the upgrade to 0.6.0.

**Tests.** `DrainRecordsTest`, and `RollingRestartIT.upgradeCommandUndoesTheDrainOfAKilledCommand`. The script ran as a copy for 0.5.0 to 0.6.0.

**Cost.** The command needs a writable state directory. A repeat on another machine only names the drained nodes. If the operator drains the same node before the repeat, that drain is undone too.
