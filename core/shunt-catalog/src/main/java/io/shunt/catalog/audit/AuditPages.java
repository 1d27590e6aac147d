package io.shunt.catalog.audit;

import io.shunt.api.ShuntException;
import io.shunt.catalog.CatalogState;
import io.shunt.protocol.wire.AuditRecord;
import io.shunt.protocol.wire.AuditRecordPage;
import io.shunt.protocol.wire.GetAudit;
import io.shunt.protocol.wire.StoredVersion;
import io.shunt.protocol.wire.VersionInfo;
import io.shunt.rules.RuleField;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Merges the rule versions and the {@link AuditLog} into pages, newest first. */
public final class AuditPages {
    private static final int MAX_LIMIT = 1_000;
    private static final Pattern EVENT_ID = Pattern.compile("([0-9]{1,18})-([0-9]{1,18})");

    private AuditPages() {}

    /** @param sequence 0 for the event of {@code version} itself, and otherwise the number of a record that follows it */
    private record Position(long version, long sequence) {
        boolean isBefore(Position other) {
            return version == other.version ? sequence < other.sequence : version < other.version;
        }

        String formatId() {
            return version + "-" + sequence;
        }
    }

    /** Lists the versions up to {@code pinnedVersion} or the last record. Throws {@link ShuntException} for an invalid request. */
    public static AuditRecordPage createPage(CatalogState state, GetAudit request, long pinnedVersion) {
        int limit = request.getLimit() == 0 ? MAX_LIMIT : request.getLimit();
        if (limit < 0 || limit > MAX_LIMIT) {
            throw ShuntException.invalidArgument("limit=%d, expected 1 to %d".formatted(limit, MAX_LIMIT));
        }
        Position end = parseCursor(request.getCursor());
        AuditLog log = state.audit();
        int recordCount = countRecordsBefore(log, end);
        // A record can follow a version that is committed but not active yet. A reader that has seen it must not miss
        // that version.
        long lastVersion = log.records().isEmpty()
                ? pinnedVersion
                : Math.max(
                        pinnedVersion,
                        getPosition(log, log.records().size() - 1).version());
        Deque<StoredVersion> versions = new ArrayDeque<>(
                state.listVersions(0, Math.min(lastVersion, end.sequence() == 0 ? end.version() - 1 : end.version())));
        AuditRecordPage.Builder page = AuditRecordPage.newBuilder()
                .setCompleteSinceMillis(
                        log.records().isEmpty() ? 0 : log.getRecord(0).getAtMillis());
        while (page.getEntriesCount() < limit && (recordCount > 0 || !versions.isEmpty())) {
            long version = versions.isEmpty() ? 0 : versions.getLast().getInfo().getVersion();
            if (recordCount > 0 && getPosition(log, recordCount - 1).version() >= version) {
                recordCount--;
                page.addEntriesBuilder()
                        .setId(getPosition(log, recordCount).formatId())
                        .setRecord(log.getRecord(recordCount));
            } else {
                page.addEntriesBuilder()
                        .setId(new Position(version, 0).formatId())
                        .setRecord(describeVersion(versions.removeLast().getInfo()));
            }
        }
        if (recordCount > 0 || !versions.isEmpty()) {
            page.setCursor(page.getEntries(limit - 1).getId());
        }
        return page.build();
    }

    private static Position parseCursor(String cursor) {
        if (cursor.isEmpty()) {
            return new Position(Long.MAX_VALUE, 0);
        }
        Matcher match = EVENT_ID.matcher(cursor);
        if (!match.matches()) {
            throw ShuntException.invalidArgument(
                    "cursor=%s, expected the id of an event".formatted(RuleField.quote(cursor)));
        }
        return new Position(Long.parseLong(match.group(1)), Long.parseLong(match.group(2)));
    }

    private static int countRecordsBefore(AuditLog log, Position end) {
        int count = log.records().size();
        while (count > 0 && !getPosition(log, count - 1).isBefore(end)) {
            count--;
        }
        return count;
    }

    private static Position getPosition(AuditLog log, int index) {
        return new Position(log.getRecord(index).getAfterVersion(), log.droppedCount() + index + 1);
    }

    private static AuditRecord describeVersion(VersionInfo info) {
        String approval = info.hasProposalId()
                ? ", proposal_id=%d, approver=%s".formatted(info.getProposalId(), info.getApprover())
                : "";
        return AuditRecord.newBuilder()
                .setAtMillis(info.getCreatedAtMillis())
                .setActor(info.getAuthor())
                .setType("rules_changed")
                .setSubject(Long.toString(info.getVersion()))
                .setDetails("added=%d, modified=%d, deleted=%d%s, comment=%s"
                        .formatted(
                                info.getAddedCount(),
                                info.getModifiedCount(),
                                info.getDeletedCount(),
                                approval,
                                info.getComment()))
                .build();
    }
}
