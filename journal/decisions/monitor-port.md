# Diagnosing a node without a token

**Problem.** A coordinator without a catalog majority served status, traces and metrics on the tokens that it had last seen, so that an operator could
diagnose the outage. A review (by a model) showed that a token whose revocation was acknowledged read all three on a coordinator that had missed it.

**Decision.** Every request needs the token lease or a new pin, and otherwise gets 503. That includes discovery, so a new client whose only seed is cut off
from the catalog no longer learns of the other coordinators. Diagnosis moves to each node.

| Option | Outcome |
| --- | --- |
| A command that connects to the node port with the cluster secret | Not built. A supervisor or a metrics agent cannot speak that protocol, and would hold a secret that can forge verdicts |
| A Unix socket in the data directory | Not built. Its path is limited to 107 bytes, tools that copy directories fail on it, and orchestrators cannot probe it |
| Files that the node rewrites every second | Not built. They are stale on a full disk or in a hung process, and cost CPU while nobody reads them |
| An HTTP port on loopback (chosen) | One idle thread. The port is in the name of a marker file, which a full disk can still rename |

The port can be opened to other machines for readiness probes. They get neither metrics nor the reason, because a revoked token's holder could be among them.

**Cost.** A central Prometheus gets no metrics during a catalog outage, so only `ShuntScrapeFailing` fires.
