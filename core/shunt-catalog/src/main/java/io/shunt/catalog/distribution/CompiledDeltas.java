package io.shunt.catalog.distribution;

import com.google.protobuf.ByteString;
import io.shunt.catalog.history.ContentHashes;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.wire.CompiledContent;
import io.shunt.protocol.wire.CompiledDelta;
import io.shunt.protocol.wire.RuleDelta;
import io.shunt.rules.CompiledRules;
import io.shunt.rules.RuleIndex;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A large delta with its upserts compiled. The leader compiles them anyway when it validates them, and a worker that gets
 * the result needs about a third of the CPU. It is a cache: without it, a worker compiles the delta itself. See
 * journal/decisions/rule-distribution.md.
 */
public final class CompiledDeltas {
    private static final int MIN_UPSERT_COUNT = 500;

    /** Bounds what the log and each replica's heap hold in addition to the delta. */
    private static final int MAX_BYTES = 16 << 20;

    private CompiledDeltas() {}

    /** Returns null if the change is too small to gain from it, or too large. */
    public static @Nullable CompiledDelta create(
            ByteString baseHash,
            ByteString contentHash,
            RuleDelta delta,
            CompiledRules upserts,
            List<String> scorerNames) {
        if (delta.getUpsertsCount() < MIN_UPSERT_COUNT || upserts.getHeapBytes() > 4L * MAX_BYTES) {
            return null;
        }
        ByteString content = CompiledContent.newBuilder()
                .setRules(upserts.encode())
                .addAllDeletedIds(delta.getDeletedIdsList())
                .build()
                .toByteString();
        return content.size() > MAX_BYTES
                ? null
                : CompiledDelta.newBuilder()
                        .setContentHash(contentHash)
                        .setFormat(CompiledRules.getFormat(scorerNames))
                        .setContent(content)
                        .setChecksum(computeChecksum(baseHash, contentHash, content))
                        .build();
    }

    /** Ties {@code content} to both versions. Unlike SHA-256, CRC-32C is fast under the C1 compiler. */
    static int computeChecksum(ByteString baseHash, ByteString contentHash, ByteString content) {
        var checksum = new CRC32C();
        for (ByteString part : List.of(baseHash, contentHash, content)) {
            part.asReadOnlyByteBufferList().forEach(checksum::update);
        }
        return (int) checksum.getValue();
    }

    /** Differs from the id of the plain delta, and from that of another leader's compiled form. */
    static long getBlobId(CompiledDelta compiled) {
        return ~ContentHashes.toBlobId(compiled.getContentHash()) + compiled.getChecksum();
    }

    static RuleIndex apply(RuleIndex base, ByteString content, Runnable checkpoint) {
        CompiledContent compiled = CatalogCodec.parse(CompiledContent.parser(), content);
        return base.applyCompiled(compiled.getRules(), compiled.getDeletedIdsList(), checkpoint);
    }
}
