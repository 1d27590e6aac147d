package io.shunt.client;

import io.shunt.protocol.ClusterSetting;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.ChangeSettings;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The operator's calls of a {@link ShuntClient}. Each needs the role {@code operator}. */
public final class ClusterAdmin {
    private final ShuntClient client;

    ClusterAdmin(ShuntClient client) {
        this.client = client;
    }

    /** Reads the value of every setting, by keys such as {@code retention_s}. */
    public CompletableFuture<Map<String, String>> getSettings(Duration timeout) {
        return ShuntClient.mapResult(
                client.callCatalog(
                        CatalogRequest.newBuilder().setGetTopology(true).build(), timeout),
                response -> ClusterSetting.formatValues(response.getTopology()));
    }

    /**
     * Changes all of the given settings or none, and returns the topology epoch that has them.
     *
     * @param allowsDataLoss confirms a shorter retention, which otherwise fails with {@code CONFIRMATION_REQUIRED}
     */
    public CompletableFuture<Long> changeSettings(
            Map<String, String> valueByKey, boolean allowsDataLoss, Duration timeout) {
        ChangeSettings.Builder change = ChangeSettings.newBuilder().setAllowDataLoss(allowsDataLoss);
        valueByKey.forEach((key, value) -> change.addValuesBuilder().setKey(key).setValue(value));
        return ShuntClient.mapResult(
                client.callCatalog(
                        CatalogRequest.newBuilder().setChangeSettings(change).build(), timeout),
                CatalogResponse::getEpoch);
    }
}
