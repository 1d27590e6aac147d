# Slow start of a restarted coordinator

## Problem

In `coordinators-killed`, 2,500 screens missed in the two seconds after the coordinators' return. Each got all its screens and parts within 250 ms of its first pin, while it still loaded classes, opened connections and ran uncompiled code.

## Options

| Option | Outcome |
| --- | --- |
| Each client ramps up a link that it has seen down | Not built. A client cannot tell a restart from a lost connection, and the roots of sweeps would need the same logic again |
| A random share of the screens | Not built. A row that is screened on one loop and swept on another is joined twice. By arithmetic, that adds up to 36% to that workload's joins |
| The balancer moves the groups back | Not built. A loop has one or two groups, so the first step would be most of its load |
| **The loop reports a share, and all callers defer the stations whose hash is below it** | Chosen. The share falls over 4 s, and eight times as slowly while the loop is busy |

A new cluster has no rule version at its coordinators' first pins, and skips this. A substitute without spare capacity gives its stations back at once.

The simulator has no compiler, so it shows only that the ramp loses no reuse.
