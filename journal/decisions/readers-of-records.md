# Readers of records that neither starve nor disturb

**Problem.** The feed read all groups in rounds and waited for the slowest. A replica ran every repeat of a request, and all its reads took turns. Testers (models) showed that one group without a quorum
cost an archive 30% of a healthy group's records, that 48 partitions got only 503, and that a page grew with the number of groups.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| A failing group | Answer with the last failed fence at once | Not enough: a group that confirms fences and answers no read still delays each page by 2 s |
| | Abandon a group that is slow | It would never finish a read while the others fill the pages |
| | **Each group advances by itself, and a read outlasts its request** | Chosen. The rows before a fence are final, so a finished read is valid for any later request at that position |
| The replica | One queue, in turns | The old design: all reads end late together, and all hold their memory |
| | **A bounded queue for each kind, with 1, 4 and 1 started reads** | Chosen. A request runs once, is cancelled when its coordinator has a quorum, and is refused if it cannot start |
| Statistics | Equal requests share one count | Not built: the replica would send all their pages at once, with over 40 MB each for 200,000 long rule ids |
| | One at a time on a coordinator | Not built: a paused group takes each request's whole deadline, and would starve the next |
| | **One at a time on a replica, and a reservation on the coordinator** | Chosen |

## Measurements

One run each, on 4 cores of a shared machine whose load average was about 60. Every process, including the Python consumers, ran on those cores.

12 groups on 12 intake nodes had 240,000 records each, which is ten minutes at 400 a second. Two nodes were then killed, so four groups had no write quorum. Four connections sent screens with a deadline of 150 ms.

| Consumers over HTTP | Time for the 1,920,000 records of the healthy groups | Responses other than 200 | Screens missed | Slowest screen |
| --- | --- | --- | --- | --- |
| None | | | 0 of 711 | 16 ms |
| 1 | 9.7 s, or 197,000 a second | 0 of 58 | 0 of 689 | 27 ms |
| 48 partitions | 19.3 s, or 99,000 a second | 0 of 569 | 0 of 1,042 | 136 ms |

The brief's 100 groups write 40,000 records a second. At those rates, ten minutes of backlog would take 2.5 and 7 minutes, by calculation. **100 groups were not measured,** and neither were screens at the standard rates:
each station's group needs that station's own process, and the cores did not suffice.

The tester's case of one consumer and 24 groups had 8 to 11% of its screens miss under 0.5.0. It fails above 3%.

| Build | Screens missed while the consumer caught up | Slowest |
| --- | --- | --- |
| The chosen design, first run | 11 of 321, **which fails** | 235 ms |
| The same, second run | 3 of 346 | 180 ms |
| With only 8 reads of a backlog at a time, discarded | 8 of 375 | 232 ms |
| The chosen design, in a copy of the case that has read 8 pages 25 s earlier | 0 of 307 | 81 ms |

In the second run, no collection of the coordinator took over 9 ms. In the second and third, every miss was in the consumer's first second. The guess that a burst of replies caused them was wrong, as the third row shows.
The last row points to code that is not yet compiled, in 27 processes on 4 cores. A node's warm-up reads no feed, and adding that is the next thing to try.
