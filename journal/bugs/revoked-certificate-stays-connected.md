# A revoked certificate kept its open connections (N21)

**Found by** an independent tester (a model), in the manual's caveats.

**Cause.** Only a handshake read `ca.revoked`.

**Fix.** Each TLS connection repeats the check every 2 s. It costs one `stat` and one lookup. A malformed file closes no open connection, because it may be halfway through its copy. Browsers and other HTTP clients still do not read the file.

**Test.** `AuthenticationTest.closesTheOpenConnectionOfARevokedCertificate`.
