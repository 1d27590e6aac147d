# What a message costs, and what the fixes of 0.6.0 cost

**Problem.** At 40,000 scans/s the fleet's engine took 795 µs for each scan with 0.5.0, against a target of 450 and a limit of 130. **That target is still missed.**

| Scans/s | Intake nodes | Coordinators | Join workers | Catalog | Engine, cores | Stand-ins | Outside the nodes | Packets/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 40,000 | 15.3 | 10.8 | 4.5 | 1.1 | 32 | 29 | 29 | 116,000 |
| 160,000 | 29 | 18 | 13 | 1 | 61, or 380 µs for each scan | 120 | About 40 | About 290,000 |

The time outside the nodes is mostly the machines' tunnel: about 250 µs for each packet that the engine counts, acknowledgements of TCP included.

## Profiles

Nine nodes ran with TLS at the fleet's rate for each intake node, on three cores of a shared machine. Cells are % of the samples without stand-ins and compilers.

| | Coordinator | Intake node | Rule worker |
| --- | --- | --- | --- |
| Kernel | 24 | 38 | 27 |
| Protobuf and its generated classes | 15 | 13 | 11 |
| Netty | 9 | 10 | 10 |
| BoringSSL | 6 | 7 | 8 |
| `shunt-transport` | 6 | 5 | 6 |
| The role's own logic | About 35 | About 22 | About 30 |

No class has over 2%, apart from the event loop and BoringSSL. That also holds for a coordinator at 3,200 scans/s. Threads without traffic take 1 to 3 ms/s of a node.

## The floor of an exchange

Eight servers ran side by side, and each answered a small task 60 times a second, with a node's compiler flags. Cells are µs of the server's thread for each exchange. Two equal servers differed by 1%.

| Server | µs |
| --- | --- |
| A blocking socket that echoes bytes | 75 |
| The transport, in plaintext | 144 |
| **The transport, with BoringSSL** | 209 |
| With the JDK's TLS | 212 |
| Without Netty's recycler; without its bounds checks | 207; 211 |
| With C2's default trap limits | 214 |
| With native libraries that the processes share, in another run of four pairs | 219 against 225 |

**Wrong guess: that one of these settings held a large cost.** A TLS handler and a write path of our own would remove about 30 µs by the profile, which is 5% of an intake node. That does not pay for owning the code that frames TLS records, so it was not built.
17% of that cell's TCP segments were pure acknowledgements. Linux sends one for each second small segment in a row, whatever the socket's options, so only fewer messages remove them.

**What stands in the way** is the number of exchanges, and a cold cache after each wake-up. At the peak the engine's CPU time matters less than [its wait for a core](time-slices.md).

## C2 on catalog replicas

Catalog replicas ran C1 alone, so that they return quickly. With direct pins they are on each screen's critical path, and on the fleet their loops ran for 274 ms/s and waited for 63.
With C1 alone the exchange above takes 320 µs instead of 190, in two pairs. I had first dismissed this, because the catalog is only 3% of the engine.

A replica of a new cluster now compiles its pin path before it listens, as other nodes do. Any other start still has one round of warm-up, and C2 follows on real traffic, [paced](fleet-restart.md) within one core.
In the nine-node cell, the replica's loop fell from 390 to 188 µs for each pin. Those two runs were 20 minutes apart, and the unchanged intake loops fell by 25%, so the gain is **about 35%**.
The cost is the full warm-up at a first start, during which the catalog waits for the other nodes anyway, and up to a fifth of a core for C2 after a restart.

## The fixes of 0.6.0

Cells are ns for a row with warm caches: the best pass in each of three alternating runs, on a shared machine. The names are 3,665 of OFAC's entities as rules, and two companies of IEEE's OUI registry in each row.

| Rules | 0.5.0 | Matching version 6 at first | Now | Now, with a step budget | Index, MB |
| --- | --- | --- | --- | --- | --- |
| `larkspur`'s 20,000 | 326 to 552 | 894 to 1,437 | 871 to 1,087 | 864 to 1,058 | 3.7 to 5.4 |
| Names, `tokens` | 1,278 to 1,617 | 2,067 to 2,355 | 1,816 to 2,264 | 2,048 to 2,319 | 1.5 to 2.0 |
| Names, `whole_name` | 1,256 to 1,443 | 2,118 to 2,778 | 2,311 to 2,404 | 2,435 to 2,703 | 1.5 to 2.0 |
| Names, `fuzzy` | 3,101 to 5,004 | 5,271 to 7,895 | 4,915 to 7,676 | 5,445 to 7,689 | 2.7 to 4.0 |

| Fix | Cost | Won back |
| --- | --- | --- |
| Middle initials | The pattern ran for each name that ends like `S.A.`, and tried its lookbehind at every position: 17% of a `larkspur` row | It needs a later word, and a space first. Three million random texts give the same results |
| The probe for truncated names | 10% of such a row | It probes once after each token, with a table: 8% of the shorter row |
| Step counters | Under 10% of a match, and within the noise | |
| A pin for each purge | One round for each segment of 4 MiB. By arithmetic, about 1% of the fleet's pin requests at 40,000 scans/s. No benchmark runs long enough to purge | |
| Revocation of open connections | A timer, a check of the file and a copy of the certificates for each connection, every 2 s: 0.8% of a catalog replica with 16 connections. The fleet's replicas have about 1,000 | One timer for each event loop, which reads certificates only after the file has changed |

The remaining half microsecond of a row is about 0.1% of a scan's engine time.
