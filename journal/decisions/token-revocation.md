# When a revocation takes effect

## Problem

A coordinator checked a token on arrival, against the topology that it happened to have. After a restart that was the
cluster file's, and during a partition an old one. Requests with a revoked token waited out the partition, and then deleted a
rule and created a token.

## Options

| Option | Outcome |
| --- | --- |
| Check again at the request's pin | Necessary, but not enough. A change can be delayed after its pin, and a screen writes its scans before its pin returns |
| Write scans only after the pin | Exact, but puts a catalog round trip before every fsync |
| Refuse everything on a coordinator without a recent pin | A coordinator that was paused would refuse its backlog, and status would fail when it is needed most |
| A lease on the tokens | Chosen, together with the first |

## Decision

Each pin round renews a lease of 1.2 s from the round's start, so it costs no message. With a lease, scans are written at
once. Without one, they wait for their pin. A change of a token is acknowledged 1.26 s after a majority has it, so every
coordinator then has either the change or no lease. This depends on the rates of two clocks, not on their readings. Verdicts and
rules do not depend on it at all: they are checked at the pin, and the leader checks a change against the state that it extends.

Two costs remain. `token create` and `token revoke` take 1.26 s longer. `POST /v1/scans` now needs a catalog majority,
as screens do.

A screen that wrote under the lease, and whose pin then lacks its token, gets `OUTCOME_UNKNOWN`. At first it got 401, although its scans were stored.

## Certificates

A client used to send its token when the socket connected, and the TLS handler held it until its own handshake ended. A check of
the revocation file in the reply would have come too late, so the application handshake now starts after the TLS handshake.

The documented renewal deleted `NODE.pem` and made a new key, which left a valid certificate that could never be revoked.
Revocation compares keys, so a renewal now keeps the key.
