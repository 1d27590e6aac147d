package io.shunt.http;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.shunt.api.Decision;
import io.shunt.api.FailedRow;
import io.shunt.api.MatchDetail;
import io.shunt.api.ResultRow;
import io.shunt.api.Scan;
import java.util.Collection;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Estimates the heap that the items of a reply hold until a slow caller has read them. */
final class HeapSizes {
    /** A string's two objects, and the reference to it. */
    private static final int STRING_OVERHEAD_BYTES = 48;

    private HeapSizes() {}

    static long estimateBytes(Collection<?> items) {
        return items.stream().mapToLong(HeapSizes::estimateItemBytes).sum();
    }

    private static long estimateItemBytes(Object item) {
        return Reply.ESTIMATED_ITEM_BYTES
                + switch (item) {
                    case ByteString encoded -> encoded.size();
                    case MessageLite message -> message.getSerializedSize();
                    case String text -> text.length();
                    case Scan scan ->
                        estimateTextBytes(Stream.of(
                                scan.station(),
                                scan.scanner(),
                                scan.id(),
                                scan.parcel(),
                                scan.shipper(),
                                scan.consignee(),
                                scan.origin(),
                                scan.destination(),
                                scan.hsCode(),
                                scan.unNumber(),
                                scan.description()));
                    case Decision decision ->
                        estimateItemBytes(decision.scan())
                                + estimateBytes(decision.scores().keySet())
                                + estimateTextBytes(Stream.concat(
                                        decision.match().ruleIds().stream(),
                                        decision.match().shadowRuleIds().stream()));
                    case ResultRow row ->
                        (row.scan() == null ? 0 : estimateItemBytes(row.scan()))
                                + estimateBytes(row.scores().keySet())
                                + estimateBytes(row.matches())
                                + estimateTextBytes(Stream.of(row.station(), row.id(), row.parcel()))
                                + estimateTextBytes(
                                        Stream.concat(row.ruleIds().stream(), row.shadowRuleIds().stream()));
                    case MatchDetail match -> estimateTextBytes(Stream.of(match.ruleId(), match.field(), match.item()));
                    case FailedRow row ->
                        estimateTextBytes(
                                Stream.of(row.station(), row.id(), row.parcel(), row.scorer(), row.message()));
                    default -> 0L;
                };
    }

    private static long estimateTextBytes(Stream<? extends @Nullable String> texts) {
        return texts.mapToLong(
                        text -> text == null ? 0 : STRING_OVERHEAD_BYTES + (long) Character.BYTES * text.length())
                .sum();
    }
}
