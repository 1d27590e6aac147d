# Searching the decision logs

**Problem.** A parcel's past verdicts could be found only by reading each coordinator's files. A search through the API must not delay
screens, and must say what it missed: "no record" is a wrong answer if a coordinator was down.

| Option | Outcome |
| --- | --- |
| An index by parcel | Not built. It costs every screen, and adds a stored format, for a rare request |
| One request and one reply for each coordinator | Not built. A silent coordinator looks like a slow search until the deadline, which loses all its findings |
| Poll all coordinators in one round | A round ends only when its silent member times out, so a deadline under 1 s lost the healthy coordinators' reports. A simulated test found it |
| Poll each coordinator separately (chosen) | Each report has the findings so far and the unread rest as a gap. A search that is not polled ends, and a client's hedge shares it |

The search opens between two writes of the log, so it sees whole lines and every query that has ended. It verifies every line's checksum,
because a damaged line can hide the parcel. Decisions hold scans, so the token is checked against a pinned topology, unlike that of a status request.

**Measured** once, on a 2-core coordinator of a machine at a load average of 40: `shunt decisions` over 1 GiB took 8.3 s. Beside it, none
of 1,851 screens missed 150 ms, and their 99th percentile was 7 ms.
