# `require_second_operator` had four holes

**Found by** the project's own list of caveats (N19).

**Cause.** The guard covered only loading scorers, the repetition ignored the expiry, a recovery cleared the setting, and a scorer digest has 64 bits.

**Fix.** An activation needs a second operator. A request records its token's lifetime, and a longer one is a new request. Comparing expiry times was rejected, because two operators who both ask for 30 days send different times.
A recovery or restore keeps the setting, and the one remaining operator may create only the second operator's token alone.

The digest has [its own fix](scorer-digest-collision.md).

**Tests.** Three tests in `TokenPolicyTest`, from `secondOperatorCannotExtendTheLifetimeOfARequestedToken` on, and `ProposalRecoveryTest.restoreIntoANewClusterKeepsRequireSecondOperator`.

**Cost.** A rollback of scorers takes two operators under the setting. The lifetime and the recovery need cluster version 7.
