# Searching all guesses of a damaged text

**Problem.** A change of case after a misdecoding, an undefined byte or a `?` leaves several choices for a letter. The matcher listed their combinations up to 8,192 characters, and gave later letters their first choice.
The known issue counted 2 of 6,715 names that cleared for that reason. That sample had only `Ö` and `Ü`. With Cyrillic names, most cleared.

| Option | Outcome |
| --- | --- |
| A higher bound, or windows of the text | Not built. A name is as long as its field, so the combinations stay exponential |
| Every rule matches beyond the bound | Not built. One misdecoded Russian name would list every party rule |
| Follow the index's prefix marks through the choices | Not built. They exist only at gaps and every 16 symbols, which leaves 11^16 paths for lost letters |
| **An automaton of the choices, against which every phrase runs** | Chosen, for patterns beyond the bound. Its deterministic states are cached, so most phrases fail after two or three lookups |

Small patterns are still listed, because their readings use the index, and keep `whole_name` and hard gaps exact. The lattice is looser: it does not know which path a gap belongs to.

## Measurements

The catalog has one rule for each of OFAC's 9,130 names, respelled as the row says. The unrelated names are every fourth company of IEEE's OUI registry, with the same damage; a false match is one that the intact name lacks.
"Cyrillic" replaces each Latin letter by a Cyrillic capital. Each cell has before and after, from one run on a busy machine.

| Names and damage | Listed names that clear | False matches | µs a row |
| --- | --- | --- | --- |
| `Ö` and `Ü`, read as Windows-1252, in lower case | 2, 0 of 9,130 | 50, 50 of 4,685 | 124, 59 |
| Cyrillic, read as ISO 8859-1, in lower case | 0, 0 | 0, 0 | 210, 132 |
| Cyrillic, read as Windows-1252, which loses five bytes | 5,742, 0 | 19, 162 | 3,403, 798 |
| The same in lower case | 8,284, 0 | 16, 159 | 2,648, 746 |
| Cyrillic, read as Windows-1251, in upper case | 8,108, 0 | 4, 286 | 931, 711 |
| Each `Ö` and `Ü` as `?` | 2,827, 0 of 7,518 | 451, 497 of 3,895 | 140, 278 |

Contrived fields of 2,048 characters took 4.5 to 11 ms, and 1 to 4 ms before. The time grows with the number of phrases. A sorted index of them would remove that, but its first use would cost more than a deadline.

## What else the measurement found

- Undefined bytes were guessed only for Windows-1252, and not together with a change of case. U+FFFD now stands for them in every caseless repair, which removed a kind of guess.
- With the lattice alone, 13 names still cleared, such as `HAML-?-NAQLE`: a `?` that no letter touched was no lost letter.
