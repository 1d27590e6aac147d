# A revoked operator's request counted again

**Found by** an independent tester (a model) (K110). One operator created a monitor token with the revoked name, and turned `require_approval` off alone.

**Cause.** A request named its token, and outlived it.

**Fix.** Each requested change of the topology drops the requests whose token is absent before or after it. That also removes those which 0.5.0 left.

**Tests.** `TokenPolicyTest.requestOfARevokedTokenDoesNotCountForANewTokenWithItsName`.

**Cost.** None.
