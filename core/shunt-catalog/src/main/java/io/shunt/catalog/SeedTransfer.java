package io.shunt.catalog;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.shunt.catalog.distribution.BlobTransfers;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.CatalogGeneration;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.SeedPage;
import io.shunt.protocol.wire.SeedPageRequest;
import io.shunt.protocol.wire.SeedRecords;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Copies the seed of a generation from the replica that its seal has removed, one page of records at a time. */
final class SeedTransfer {
    /** A page ends with the record that reaches this size. */
    private static final int PAGE_BYTES = 1 << 20;

    private static final long REPLY_TIMEOUT_NANOS = SECONDS.toNanos(2);

    private final EventLoop loop;
    private final BlobTransfers blobs;
    private CatalogGeneration offeredGeneration = CatalogGeneration.getDefaultInstance();
    private List<ByteString> offeredRecords = List.of();
    private @Nullable Fetch fetch;

    private final class Fetch {
        final Peer source;
        final CatalogGeneration generation;
        final Consumer<List<ByteString>> onFetched;
        final List<ByteString> records = new ArrayList<>();
        long requestId;
        Cancellable replyTimeout = () -> {};

        Fetch(Peer source, CatalogGeneration generation, Consumer<List<ByteString>> onFetched) {
            this.source = source;
            this.generation = generation;
            this.onFetched = onFetched;
        }

        void requestPage() {
            requestId = loop.random().nextLong();
            replyTimeout = loop.schedule(REPLY_TIMEOUT_NANOS, () -> fetch = null);
            CatalogMessages.send(
                    source,
                    CatalogMessage.newBuilder()
                            .setSeedPageRequest(SeedPageRequest.newBuilder()
                                    .setId(requestId)
                                    .setGeneration(generation)
                                    .setFirstRecordIndex(records.size())));
        }

        void downloadPage(SeedPage page) {
            replyTimeout.cancel();
            requestId = loop.random().nextLong();
            blobs.download(
                    source,
                    page.getRecords(),
                    content -> {
                        records.addAll(CatalogCodec.parse(SeedRecords.parser(), content)
                                .getRecordsList());
                        if (page.getIsLast()) {
                            fetch = null;
                            onFetched.accept(records);
                        } else {
                            requestPage();
                        }
                    },
                    () -> fetch = null);
        }
    }

    SeedTransfer(EventLoop loop) {
        this.loop = loop;
        blobs = new BlobTransfers(loop, 8L * PAGE_BYTES);
    }

    /** Replaces the previous offer. Without {@code records}, no request is answered. */
    void offerSeed(CatalogGeneration generation, List<ByteString> records) {
        offeredGeneration = generation;
        offeredRecords = records;
    }

    void withdrawSeed() {
        offeredRecords = List.of();
    }

    /** Does nothing while another fetch runs. A fetch that fails ends without a callback. */
    void fetchSeed(Peer source, CatalogGeneration generation, Consumer<List<ByteString>> onFetched) {
        if (fetch == null) {
            fetch = new Fetch(source, generation, onFetched);
            fetch.requestPage();
        }
    }

    void onMessage(Peer sender, CatalogMessage message) {
        if (message.hasSeedPageRequest()) {
            sendPage(sender, message.getSeedPageRequest());
        } else if (message.hasSeedPage()
                && fetch != null
                && message.getSeedPage().getRequestId() == fetch.requestId) {
            fetch.downloadPage(message.getSeedPage());
        } else {
            blobs.onMessage(sender, message);
        }
    }

    private void sendPage(Peer receiver, SeedPageRequest request) {
        if (offeredRecords.isEmpty() || !request.getGeneration().equals(offeredGeneration)) {
            return;
        }
        SeedRecords.Builder records = SeedRecords.newBuilder();
        int index = request.getFirstRecordIndex();
        for (long byteCount = 0; index < offeredRecords.size() && byteCount < PAGE_BYTES; index++) {
            ByteString record = offeredRecords.get(index);
            records.addRecords(record);
            byteCount += record.size();
        }
        CatalogMessages.send(
                receiver,
                CatalogMessage.newBuilder()
                        .setSeedPage(SeedPage.newBuilder()
                                .setRequestId(request.getId())
                                .setRecords(blobs.offer(
                                        request.getId(), records.build().toByteString()))
                                .setIsLast(index == offeredRecords.size())));
    }
}
