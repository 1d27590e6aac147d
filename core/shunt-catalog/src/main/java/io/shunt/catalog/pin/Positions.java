package io.shunt.catalog.pin;

import com.google.protobuf.ByteString;
import io.shunt.protocol.Pin;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.CatalogPosition;
import io.shunt.protocol.wire.ClusterState;

/** Treats a {@link Pin} as two registers that only rise: the active rule version and the topology epoch. */
public final class Positions {
    /** What a node knows before it has read its cluster file. */
    public static final Pin EMPTY = new Pin(0, ByteString.EMPTY, 0, new Topology(ClusterState.getDefaultInstance()));

    private Positions() {}

    /** Includes the hash only if it is newer than what the receiver is known to have. */
    public static CatalogPosition encode(Pin pin, long receiverVersion) {
        CatalogPosition.Builder position = CatalogPosition.newBuilder()
                .setCatalogId(pin.topology().getState().getCatalogId())
                .setActiveVersion(pin.ruleVersion())
                .setEpoch(pin.topology().getEpoch());
        if (pin.ruleVersion() > receiverVersion) {
            position.setContentHash(pin.contentHash()).setMatchingVersion(pin.matchingVersion());
        }

        return position.build();
    }

    /** Returns the maximum of each register, which is {@code pin} itself if {@code position} adds nothing. */
    public static Pin merge(Pin pin, CatalogPosition position) {
        if (!isSameCatalog(pin.topology(), position)) {
            return pin;
        }
        Pin merged = pin;
        if (position.getActiveVersion() > pin.ruleVersion()
                && !position.getContentHash().isEmpty()) {
            merged = new Pin(
                    position.getActiveVersion(),
                    position.getContentHash(),
                    position.getMatchingVersion(),
                    merged.topology());
        }
        if (position.getTopology().getEpoch() > pin.topology().getEpoch()) {
            merged = withTopology(merged, new Topology(position.getTopology()));
        }
        return merged;
    }

    static Pin merge(Pin pin, Pin other) {
        Pin merged = other.ruleVersion() > pin.ruleVersion() ? withTopology(other, pin.topology()) : pin;
        return other.topology().getEpoch() > pin.topology().getEpoch()
                ? withTopology(merged, other.topology())
                : merged;
    }

    public static Pin withTopology(Pin pin, Topology topology) {
        return new Pin(pin.ruleVersion(), pin.contentHash(), pin.matchingVersion(), topology);
    }

    /** Returns false if every catalog disk was lost in between, which makes versions and epochs incomparable. */
    public static boolean isSameCatalog(Topology topology, CatalogPosition position) {
        long catalogId = topology.getState().getCatalogId();
        return catalogId == 0 || position.getCatalogId() == 0 || catalogId == position.getCatalogId();
    }

    static boolean covers(long version, long epoch, Pin pin) {
        return version >= pin.ruleVersion() && epoch >= pin.topology().getEpoch();
    }
}
