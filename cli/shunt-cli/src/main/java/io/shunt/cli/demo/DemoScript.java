package io.shunt.cli.demo;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.QueryResult;
import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
import io.shunt.api.Scan;
import io.shunt.api.ScreenRequest;
import io.shunt.client.ShuntClient;
import io.shunt.launcher.FaultControl;
import io.shunt.launcher.LocalCluster;
import io.shunt.node.fault.FaultSettings;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** What the demo does to the cluster, second by second. */
final class DemoScript {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final String SHIPPER = "Kestrel & Finch Trading Ltd.";

    private final LocalCluster cluster;
    private final ShuntClient client;

    DemoScript(LocalCluster cluster, ShuntClient client) {
        this.cluster = cluster;
        this.client = client;
    }

    /** Runs the step of this second, if there is one, and returns its description. */
    Optional<String> runStep(int second) throws IOException, InterruptedException {
        return Optional.ofNullable(
                switch (second) {
                    case 3 -> pause("rule-0", "its joins move to the other workers");
                    case 6 -> resume("rule-0");
                    case 8 -> slowCpu("mixed-0", 200);
                    case 11 -> slowCpu("mixed-0", 1);
                    case 13 -> pause("intake-1", "other replicas store, read and score its scans");
                    case 16 -> resume("intake-1");
                    case 18 -> blockShipper();
                    case 21 -> pause("coordinator-0", "the client sends its queries to coordinator-1");
                    case 24 -> resume("coordinator-0");
                    case 26 -> {
                        cluster.kill(List.of("catalog-0"));
                        yield "Killed catalog-0: a majority still pins the rule version";
                    }
                    default -> null;
                });
    }

    private String pause(String nodeId, String effect) throws IOException {
        cluster.pause(nodeId);
        return "Paused " + nodeId + " with SIGSTOP: " + effect;
    }

    private String resume(String nodeId) throws IOException {
        cluster.resume(nodeId);
        return "Resumed " + nodeId;
    }

    private String slowCpu(String nodeId, int factor) throws IOException {
        new FaultControl(cluster.getDirectory())
                .set(nodeId, FaultSettings.builder().cpuSlowdown(factor).build());
        return factor == 1
                ? nodeId + " computes at full speed again"
                : nodeId + " now computes " + factor + " times slower";
    }

    private String blockShipper() {
        String before = screenParcel();
        var rule = new Rule(
                "demo-shipper",
                Action.BLOCK,
                "",
                Conditions.builder().party("KESTREL FINCH TRADING").build());
        client.changeRules(RuleChange.of(List.of(rule), List.of()), TIMEOUT).join();
        return "Added a rule against \"%s\": its parcel was %s, and is now %s"
                .formatted(SHIPPER, before, screenParcel());
    }

    private String screenParcel() {
        Scan scan = Scan.builder("intake-0", "demo", Instant.now(), "LF00412299")
                .shipper(SHIPPER)
                .hsCode("490199")
                .weightG(1_200L)
                .build();
        QueryResult result =
                client.screen(new ScreenRequest(List.of(scan), TIMEOUT)).join().result();
        return "%s (version %d)"
                .formatted(result.rows().getFirst().verdict().name().toLowerCase(Locale.ROOT), result.ruleVersion());
    }
}
