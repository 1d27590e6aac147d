# The peak load on real machines

## Questions

One machine of 32 cores runs `peak-cell`, a tenth of the fleet, and leaves three questions that only the whole fleet can answer.

1. The cell misses queries in the seconds after a large rule change or a scorer activation, when its 85 processes nearly fill the host. Half of the cell missed none.
   Is the host the limit, or does the fleet miss them too?
2. In the cell a sweep has 5 homes and each home 2 groups, as in the fleet, but the fleet's sweep has up to 50 parts and waits for the slowest. What does that cost at 160,000 scans/s, and at 66,000 without reuse?
3. What does a scan cost where every message crosses a network and TLS?

805 nodes with their CPU limits need 56 machines of eight cores, and the load needs 8 of six.
