# A preview listed another change's effect (K90)

**Found by** an independent tester (a model).

**How it showed.** In 6 of 2,005 previews beside a changing ban, a proposal that matches nothing listed scans.

**Cause.** The client read the active version, and then sent a recall since it, which pinned again.

**Fix.** `Previews.previewChange` reads the version anew and repeats the recall until both are equal. The window is the few milliseconds between the read and the pin, so a repeat nearly always succeeds. A flag that takes `since_version` from the pin would need a gate, and would leave the bug until the finalization.

**Test.** `PreviewTest.listsNoEffectOfAConcurrentChange`.
