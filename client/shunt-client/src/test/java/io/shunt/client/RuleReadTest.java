package io.shunt.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.ErrorCode;
import io.shunt.api.Rule;
import io.shunt.api.RuleSet;
import io.shunt.client.ScriptedCoordinator.Exchange;
import io.shunt.protocol.codec.RuleCodec;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.GetDelta;
import io.shunt.protocol.wire.Response;
import io.shunt.protocol.wire.RuleDelta;
import io.shunt.protocol.wire.RuleForm;
import io.shunt.protocol.wire.VersionDelta;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A screen delivers a newer version while the same client reads the active one. */
class RuleReadTest {
    private static final List<Rule> FIRST_RULES =
            List.of(createRule("a", "kept"), createRule("c", "old"), createRule("d", "deleted"));
    private static final List<Rule> LATER_RULES =
            List.of(createRule("a", "kept"), createRule("b", "added"), createRule("c", "new"));

    private final TestCluster cluster = new TestCluster(4);

    @Test
    void appliesADeltaAlthoughEveryFullReadIsOutdated() {
        RuleSet rules = readRules(Long.MAX_VALUE, exchange -> {
            GetDelta request = exchange.request.getCatalog().getGetDelta();
            assertThat(List.of(request.getFromVersion(), request.getToVersion()))
                    .containsExactly(1L, 2L);
            VersionDelta delta = VersionDelta.newBuilder()
                    .setToVersion(2)
                    .addForms(createForm(FIRST_RULES.get(2), 1))
                    .addForms(createForm(FIRST_RULES.get(1), 1))
                    .addForms(createForm(LATER_RULES.get(2), 3))
                    .addForms(createForm(LATER_RULES.get(1), 3))
                    .build();
            respond(exchange, delta.toByteString());
        });

        assertThat(rules).isEqualTo(new RuleSet(2, LATER_RULES));
    }

    @Test
    void readsAgainIfTheDeltaIsTooLarge() {
        RuleSet rules = readRules(2, exchange -> exchange.fail(ErrorCode.LIMIT_EXCEEDED));

        assertThat(rules).isEqualTo(new RuleSet(2, LATER_RULES));
    }

    private RuleSet readRules(long maxVersion, Consumer<Exchange> deltaHandler) {
        cluster.setHandler(exchange -> {
            if (exchange.request.getCatalog().hasGetDelta()) {
                deltaHandler.accept(exchange);
            } else if (exchange.request.hasCatalog()) {
                RuleDelta.Builder payload = RuleDelta.newBuilder();
                (exchange.ruleVersion == 1 ? FIRST_RULES : LATER_RULES)
                        .forEach(rule ->
                                payload.addUpserts(RuleCodec.encode(rule).toByteString()));
                exchange.runAfter(30, () -> respond(exchange, payload.build().toByteString()));
                cluster.ruleVersion = Math.min(cluster.ruleVersion + 1, maxVersion);
                var _ = cluster.screen(0);
            } else {
                exchange.answer();
            }
        });
        var future = cluster.client.getRules(Duration.ofSeconds(5));
        while (!future.isDone()) {
            cluster.runFor(10);
            // Virtual time must not pass during the decoding.
            assertThat(ForkJoinPool.commonPool().awaitQuiescence(1, TimeUnit.MINUTES))
                    .isTrue();
        }
        return future.join();
    }

    private static void respond(Exchange exchange, ByteString payload) {
        exchange.respond(Response.newBuilder()
                .setCatalog(CatalogResponse.newBuilder()
                        .setVersion(exchange.ruleVersion)
                        .setPayload(payload)));
    }

    private static RuleForm createForm(Rule rule, long lastVersion) {
        return RuleForm.newBuilder()
                .setRule(RuleCodec.encode(rule).toByteString())
                .setLastVersion(lastVersion)
                .build();
    }

    private static Rule createRule(String id, String note) {
        return new Rule(
                id, Action.BLOCK, note, Conditions.builder().keyword("ivory").build());
    }
}
