# `cluster restart` continued past failed nodes (K139)

**Found by** two independent testers (models).

**How it showed.** Three of four workers crashed just after their restarts, and the command exited with 0. With one replica's disk blocked, it restarted the three others, and scans were not stored.

**Cause.** After its pause, the command checked the scorers, the build and the miss rate, but not the nodes' health. A store became unready only when a call returned an error.

**Fix.** After each pause, every node restarted so far must be ready, with an uptime that has grown by the elapsed time, since systemd starts a crashed node again. The command polls 15 times, because one missed reply makes a node unreachable.
A commit that runs for ten ticks of a second makes its node unready. Ticks keep a pause of the process from counting. It is not the writer's `failure`, which releases readers of unwritten rows.

**Tests.** `RestartedNodesTest`, and `DiskFaultTest.isUnreadyWhileASyncIsBlocked`.

**Limits.** A blocked disk shows only once it has a scan to write. Blocked reads are not timed. With `--pause=0`, a cached status can hide a crash of the last batch.
