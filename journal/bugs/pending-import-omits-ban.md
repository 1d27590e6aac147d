# An approved or scheduled import omitted a ban of its file

**Found by** an independent tester (a model) (K93). One import dropped a ban, and a second listed it again. Both were applied, and the parcel cleared. Under `require_approval`, the import of an export also printed "No rule differs" without its warning.

**Cause.** A proposal stored only its diff, so the rules that equaled its base took no part in its conflicts. The command warned only after a publication.

**Fix.** A proposal stores the ids of the unchanged rules that it asserts. An unchanged file is proposed if a pending proposal contradicts it, and an older file conflicts with a newer import of its source. Dry runs and proposals warn too. See [the decision](../decisions/asserted-rules.md).

**Tests.** `AssertedRulesTest`, `ChangeSequenceTest` and `RulesCommandIT.warnsOnEveryPathOfAnExportedRuleThatALaterVersionDeleted`.

**Cost.** The ids count toward the 48 MiB of pending proposals. Before the finalization, a proposed file or rollback conflicts with any later change. Proposing an export takes one more preview. Proposals that 0.5.0 stored keep its checks.
