/*
 * One call of a sweep while rules change: the rebase of its parts (VerdictRebaser), the roots that attach to them
 * (SweepExecution and PartExecution), and the client's order of delivery (QueryCall and VersionSequencer).
 *
 * A pin is abstract, and returns `active_version`; pin.pml checks that. Each of two parts has one row, whose verdict differs
 * under every version, so a verdict is the version that it is right for. The delta between two versions translates
 * the verdict of the first into that of the second, and any other into a wrong one. A join and a pass take any time.
 * Two roots can run at once, as after a hedge or a rerun. Screens deliver `active_version` at any time, because their wait for
 * older queries is bounded.
 *
 * Safety: every verdict of a result has the version that the result reports (P1). That version is at least every one
 * that was acknowledged or returned before the call (P3, P4), and every one that the client has delivered (P4).
 * Liveness: once the rules stop changing, the call can end, which spin checks as the absence of invalid end states.
 *
 * Variants that must fail:
 *   LATE_VERDICT     a verdict that arrives after a rebase counts as one of the new version
 *   NO_FURTHER_PASS  a pass counts for the versions that arrived while it ran
 *   MERGE_ANY        a root merges a part that another root has rebased past its own pin
 *   ANY_ORDER        the client delivers a result without comparing its version
 *   NO_REBASE        a root attaches to a part without rebasing it
 */
#define MAX_VERSION 3
#define WRONG 255
#define MAX(a, b) ((a) > (b) -> (a) : (b))

byte active_version = 1;
byte delivered_version;
byte required_version; /* 0 until the call starts */
bool is_delivered;

byte target[2];  /* the version of each part's plan */
byte verdict[2]; /* 0 until the row is joined */
byte cohort[2];  /* the version that the part believes the verdict to have */

active proctype CatalogAndScreens() {
end:
    do
    :: d_step { active_version < MAX_VERSION -> active_version++ }
    :: d_step { delivered_version < active_version -> delivered_version = active_version }
    :: d_step { required_version == 0 -> required_version = active_version }
    od
}

active [2] proctype Part() {
    byte p = _pid % 2;
    byte join_version, pass_version; /* of the running join and pass, or 0 */
end:
    do
    :: d_step { target[p] > 0 && verdict[p] == 0 && join_version == 0 -> join_version = target[p] }
    :: d_step {
        join_version > 0 ->
        verdict[p] = join_version;
#ifdef LATE_VERDICT
        cohort[p] = target[p];
#else
        cohort[p] = join_version;
#endif
        join_version = 0
    }
    :: d_step { verdict[p] > 0 && cohort[p] != target[p] && pass_version == 0 -> pass_version = target[p] }
    :: d_step {
        pass_version > 0 ->
        verdict[p] = (verdict[p] == cohort[p] -> pass_version : WRONG);
#ifdef NO_FURTHER_PASS
        cohort[p] = target[p];
#else
        cohort[p] = pass_version;
#endif
        pass_version = 0
    }
    /* The delta is too costly or unavailable, so the row is joined again. */
    :: d_step { pass_version > 0 -> verdict[p] = 0; pass_version = 0 }
    od
}

#define IS_FINISHED(p) (verdict[p] > 0 && cohort[p] == target[p] && target[p] >= pin)

#ifdef NO_REBASE
#define ATTACH(p) target[p] = (target[p] == 0 -> pin : target[p])
#else
#define ATTACH(p) target[p] = MAX(target[p], pin)
#endif

#ifdef MERGE_ANY
#define MAY_MERGE true
#else
#define MAY_MERGE (part_version[0] == pin && part_version[1] == pin)
#endif

#ifdef ANY_ORDER
#define MAY_DELIVER true
#else
#define MAY_DELIVER (pin >= delivered_version)
#endif

active [2] proctype Root() {
    byte pin, part_version[2], part_verdict[2];
    required_version > 0;
    do
    :: is_delivered -> break
    :: else ->
        pin = active_version;
        ATTACH(0);
        ATTACH(1);
        d_step { IS_FINISHED(0) -> part_version[0] = target[0]; part_verdict[0] = verdict[0] }
        d_step { IS_FINISHED(1) -> part_version[1] = target[1]; part_verdict[1] = verdict[1] }
        atomic {
            if
            :: MAY_MERGE && MAY_DELIVER && !is_delivered ->
                assert(part_verdict[0] == pin && part_verdict[1] == pin);
                assert(pin >= required_version && pin >= delivered_version);
                delivered_version = pin;
                is_delivered = true
            :: else
            fi;
            pin = 0; part_version[0] = 0; part_version[1] = 0; part_verdict[0] = 0; part_verdict[1] = 0
        }
    od
}
