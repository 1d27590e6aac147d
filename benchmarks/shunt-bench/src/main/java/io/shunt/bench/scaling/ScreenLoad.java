package io.shunt.bench.scaling;

import io.shunt.api.Scan;
import io.shunt.api.ScreenRequest;
import io.shunt.client.ScreenResult;
import io.shunt.client.ShuntClient;
import io.shunt.launcher.ClusterDirectory;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** One client that keeps a fixed number of screens running, each with one to three new scans of one station. */
final class ScreenLoad {
    private static final int CLIENTS_PER_CORE = 2;
    private static final int RUNNING_SCREEN_COUNT = 1_400;
    private static final Duration DEADLINE = Duration.ofMillis(500);

    private final ShuntClient client;
    private final List<Scan> templates;
    private final CoreScaling.RowCounts counts;
    private long nextId;

    private ScreenLoad(ShuntClient client, List<Scan> templates, CoreScaling.RowCounts counts, long firstId) {
        this.client = client;
        this.templates = templates;
        this.counts = counts;
        this.nextId = firstId;
    }

    /** Runs until the process ends. */
    static void startLoad(ClusterDirectory directory, List<Scan> templates, int cores, CoreScaling.RowCounts counts)
            throws IOException {
        for (int clientIndex = 0; clientIndex < CLIENTS_PER_CORE * cores; clientIndex++) {
            var load = new ScreenLoad(directory.connectClient(), templates, counts, (long) clientIndex << 40);
            for (int count = 0; count < RUNNING_SCREEN_COUNT; count++) {
                load.client.getExecutor().execute(load::sendScreen);
            }
        }
    }

    private void sendScreen() {
        Scan first = getTemplate();
        int scanCount = 1 + Math.floorMod(first.parcel().hashCode(), 3);
        List<Scan> scans = new ArrayList<>(scanCount);
        Instant now = Instant.now();
        while (scans.size() < scanCount) {
            Scan template = getTemplate();
            scans.add(new Scan(
                    first.station(),
                    template.scanner(),
                    Long.toString(nextId++),
                    now,
                    template.parcel(),
                    template.shipper(),
                    template.consignee(),
                    template.origin(),
                    template.destination(),
                    template.hsCode(),
                    template.unNumber(),
                    template.description(),
                    template.weightG(),
                    template.valueCents(),
                    null));
        }
        var _ = client.screen(new ScreenRequest(scans, DEADLINE))
                .thenCompose(ScreenResult::storeOutcome)
                .whenCompleteAsync(
                        (_, error) -> {
                            (error == null ? counts.answered() : counts.failed()).add(scanCount);
                            sendScreen();
                        },
                        client.getExecutor());
    }

    private Scan getTemplate() {
        return templates.get((int) (nextId % templates.size()));
    }
}
