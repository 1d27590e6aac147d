# A killed rolling restart left nodes drained if it was repeated on another machine

**Found by** the project's own list of known issues.

**Cause.** Only a file on the command's machine told its drains from the operator's.

**Fix.** From cluster version 7, the catalog lists the nodes that a rolling restart has drained. The next run on any machine undoes those drains, unless a command still runs on its own machine. An operator's drain of such a node takes it off the list.

The upgrade from 0.5.0 runs at cluster version 6, whose catalog refuses any further field of a drain, so it still needs the file. Undoing every drain there would return nodes to service that the operator has taken out.

**Test.** `RollingRestartIT.upgradeCommandUndoesTheDrainOfAKilledCommand`.

**Cost.** Of two commands that run at once on different machines, the second undoes the first one's drain. They never coordinated their batches either.
