# The Java client published a null action as `inspect`

**Found by** an independent tester (a model) of the clients. A `Rule` without an action replaced a ban with an inspection. HTTP refuses the same rule.

**Cause and fix.** The wire format has only a flag for `block`. `RuleCodec` now refuses the rule, and `changeRules` fails with `INVALID_ARGUMENT`.

**Test.** `RequestTest.refusesARuleWithoutAnAction`.
