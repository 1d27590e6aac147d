# Admission on uncertain estimates

## Problem

Four of the first 5,500 random-fault seeds (1077, 1827, 5057, 5183) refused a sweep with `cause=capacity` seconds after the last fault. Traces showed three wrong inputs:

- An idle coordinator samples no throughput, and the first sample after it counted the whole idle period as a backlog that finished no row. In seed 5183 the lane's share fell from 0.51 to 0.13 within 1 ms.
- One row density stood for all windows and filters. It predicted 199 rows for a sweep of 27, and 11,630 for one of 5,618.
- A throughput with a memory of 100 ms was extrapolated to a deadline 2 s away.

Stale worker speeds were a wrong guess: in seed 5183 the worker reported its full speed.

## Changes

| Step | Effect |
| --- | --- |
| An interval has a backlog only if it has one at both ends. An earlier query counts only until its deadline. Outside an overload, two unread parts at a time are checked after their read | 1827 and 5183 pass |
| Distant deadlines use a throughput with a longer memory. Densities are kept by filter and window magnitude, and refused parts correct them | 1077 passes |

The changes within a step were not measured separately. In one simulated run each, together with two scheduling fixes, `overload` went from 633 to 638 misses and `mixed-deadlines` from 19 to 14.

## What still fails

- 5057 and 6761 use the `hedge` baseline, which copies whole parts onto a cluster's only join worker. The overload is real, and a sweep misses. They are the only failures among seeds 1 to 11,600 on 8166a18.
- 8029 forces a replan of every first task at a join load of 0.85. The duplicates score on the only join worker, and a lookback sweep timed out on earlier builds. It passes on 8166a18 only by a shift in timing.
