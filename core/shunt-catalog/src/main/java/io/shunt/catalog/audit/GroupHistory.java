package io.shunt.catalog.audit;

import io.shunt.protocol.wire.AuditRecord;
import java.util.HashMap;
import java.util.Map;

/** Reads the earlier sizes of replica groups from the audit trail, which alone has them before cluster version 7. */
public final class GroupHistory {
    private GroupHistory() {}

    /** Returns the highest replica count from which each group has changed, by its id. It omits the trail of a restored backup. */
    public static Map<Integer, Integer> computeMaxReplicaCounts(AuditLog audit) {
        Map<Integer, Integer> countByGroupId = new HashMap<>();
        for (int index = 0; index < audit.records().size(); index++) {
            AuditRecord event = audit.getRecord(index);
            if (event.getType().equals(AuditEvents.CATALOG_STARTED)) {
                countByGroupId.clear();
            } else if (event.getType().equals(AuditEvents.GROUP_CHANGED)) {
                // The details are "replicas=[a, b] -> [a, c]", and a node id has no comma.
                String details = event.getDetails();
                long commaCount = details.chars()
                        .takeWhile(character -> character != ']')
                        .filter(character -> character == ',')
                        .count();
                countByGroupId.merge(Integer.valueOf(event.getSubject()), (int) commaCount + 1, Math::max);
            }
        }
        return countByGroupId;
    }
}
