package io.shunt.catalog.audit;

import com.google.protobuf.ByteString;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.wire.AuditRecord;
import io.shunt.protocol.wire.AuditRecords;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The newest audit events other than the changes of rules, which the history has. Immutable. An append copies the references,
 * which costs less than the change of the topology that causes it.
 *
 * @param records encoded {@link AuditRecord}s, oldest first
 * @param droppedCount the number of older records that {@link #MAX_BYTES} has removed
 */
public record AuditLog(List<ByteString> records, long droppedCount) {
    public static final AuditLog EMPTY = new AuditLog(List.of(), 0);

    /** It fits into one backup page. */
    static final int MAX_BYTES = 32 << 20;

    /** The objects of a record. */
    private static final int RECORD_OVERHEAD_BYTES = 48;

    /** The result shares no memory with {@code stored}. */
    public static AuditLog decode(AuditRecords stored) {
        return new AuditLog(
                stored.getRecordsList().stream()
                        .map(record -> ByteString.copyFrom(record.asReadOnlyByteBuffer()))
                        .toList(),
                stored.getDroppedCount());
    }

    public AuditRecords encode() {
        return AuditRecords.newBuilder()
                .addAllRecords(records)
                .setDroppedCount(droppedCount)
                .build();
    }

    public AuditRecord getRecord(int index) {
        return CatalogCodec.parse(AuditRecord.parser(), records.get(index));
    }

    /** Appends {@code events}, which follow {@code headVersion}. */
    public AuditLog append(List<AuditRecord> events, long headVersion) {
        if (events.isEmpty()) {
            return this;
        }
        // A recovery can discard versions.
        long afterVersion = Math.max(
                headVersion,
                records.isEmpty() ? 0 : getRecord(records.size() - 1).getAfterVersion());
        List<ByteString> all = new ArrayList<>(records);
        events.forEach(event ->
                all.add(event.toBuilder().setAfterVersion(afterVersion).build().toByteString()));
        int firstIndex = all.size();
        for (long byteCount = 0; firstIndex > 0; firstIndex--) {
            byteCount += all.get(firstIndex - 1).size() + RECORD_OVERHEAD_BYTES;
            if (byteCount > MAX_BYTES) {
                break;
            }
        }
        return new AuditLog(List.copyOf(all.subList(firstIndex, all.size())), droppedCount + firstIndex);
    }

    /** Returns the trail of a backup that ends at {@code backupVersion}, followed by the events of this one that it lacks. */
    public AuditLog mergeInto(AuditLog backup, long backupVersion) {
        Set<AuditRecord> backupEvents = Set.copyOf(backup.listEventsWithoutPosition());
        return backup.append(
                listEventsWithoutPosition().stream()
                        .filter(event -> !backupEvents.contains(event))
                        .toList(),
                backupVersion);
    }

    private List<AuditRecord> listEventsWithoutPosition() {
        return IntStream.range(0, records.size())
                .mapToObj(index ->
                        getRecord(index).toBuilder().clearAfterVersion().build())
                .toList();
    }
}
