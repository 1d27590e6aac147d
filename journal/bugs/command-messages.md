# Misleading messages of commands and HTTP

**Found by** independent testers (models).

| Fault | Fix |
| --- | --- |
| `decisions --log` warned that a directory "was not searched", and then printed its records | It "was searched, but may lack records" |
| A malformed time, `--port` or `--spool-mib` exited with 1 | They are usage errors, and exit with 2 |
| A gateway's 504 after lost connections had no `cause=` | It has `cause=connection` |
| A token that was being revoked got a 503 that called it valid | The message names that case |
| The table of routes omitted that a proposal's preview needs `controller` | Added |

**Test.** `CommandMessagesTest` has the first two.
