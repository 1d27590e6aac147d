package io.shunt.catalog;

import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import java.util.List;

/** Wraps and unwraps catalog messages. */
public final class CatalogMessages {
    private CatalogMessages() {}

    public static void send(Peer peer, CatalogMessage.Builder message) {
        peer.send(Envelope.newBuilder().setCatalog(message).build());
    }

    /** Returns a message with no kind unless {@code envelope} is a catalog message from a node. */
    public static CatalogMessage unwrap(Peer sender, Envelope envelope) {
        return envelope.hasCatalog() && sender.getTokenHash() == null
                ? envelope.getCatalog()
                : CatalogMessage.getDefaultInstance();
    }

    /**
     * Returns whether two requests count towards the same limits. Reads, writes of rules and changes of the topology have
     * separate ones, so that no burst of reads refuses a ban, and no burst of rule changes a revocation.
     */
    static boolean shareLimits(CatalogRequest left, CatalogRequest right) {
        return CatalogCodec.isWrite(left) == CatalogCodec.isWrite(right)
                && CatalogCodec.isTopologyChange(left) == CatalogCodec.isTopologyChange(right);
    }

    public static List<String> getReplicaIds(Topology topology) {
        return topology.getMembers(NodeRole.CATALOG).stream().map(Member::getId).toList();
    }

    /** Returns an empty string for an unknown node. */
    public static String getAddress(Topology topology, String nodeId) {
        Member member = topology.findMember(nodeId);
        return member == null ? "" : member.getAddress();
    }
}
