package io.shunt.client;

import io.shunt.api.Rule;
import io.shunt.api.RuleSet;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.GetDelta;
import io.shunt.protocol.wire.RuleForm;
import io.shunt.protocol.wire.VersionDelta;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Updates a decoded version by a delta, which takes far less time than reading the later version. */
final class RuleSets {
    private static final int MAX_DELTA_BYTES = 256 << 10;

    private RuleSets() {}

    static CatalogRequest createDeltaRequest(long fromVersion, long toVersion) {
        return CatalogRequest.newBuilder()
                .setGetDelta(GetDelta.newBuilder()
                        .setFromVersion(fromVersion)
                        .setToVersion(toVersion)
                        .setMaxBytes(MAX_DELTA_BYTES))
                .build();
    }

    static RuleSet applyDelta(RuleSet base, CatalogResponse response) {
        VersionDelta delta = CatalogCodec.parse(VersionDelta.parser(), response.getPayload());
        List<Rule> rules = new ArrayList<>(base.rules());
        // The forms of one rule are in order of version, so its last form decides.
        for (RuleForm form : delta.getFormsList()) {
            Rule rule = CatalogCodec.decodeRule(form.getRule());
            int index = Collections.binarySearch(rules, rule, Comparator.comparing(Rule::id));
            if (index >= 0) {
                rules.remove(index);
            }
            if (form.getLastVersion() >= delta.getToVersion()) {
                rules.add(index >= 0 ? index : -index - 1, rule);
            }
        }
        return new RuleSet(
                delta.getToVersion(),
                Collections.unmodifiableList(rules),
                CatalogCodec.formatDigest(delta.getContentHash()));
    }
}
