package io.shunt.node.config;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.shunt.protocol.runtime.LoopIds;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One node.
 *
 * @param zone a failure domain of whole racks; null means 0
 * @param address where other nodes reach the node
 * @param clientAddress where the Java client reaches a coordinator
 * @param httpAddress where HTTP callers reach a coordinator
 * @param listen the addresses that the node binds, where they differ from those three
 * @param cores the CPU that a worker plans for, or null for all of its machine's processors. A coordinator has an event
 *     loop for each whole core, and one for null
 */
public record MemberConfig(
        String id,
        NodeRole role,
        @JsonProperty(required = true) int rack,
        @Nullable Integer zone,
        Address address,
        @Nullable Address clientAddress,
        @Nullable Address httpAddress,
        @Nullable Listen listen,
        @Nullable Double cores) {
    /** An absent {@code monitorAddress} is a free port on loopback, and each other absent address is the advertised one. */
    public record Listen(
            @Nullable Address address,
            @Nullable Address clientAddress,
            @Nullable Address httpAddress,
            @Nullable Address monitorAddress) {
        public Listen {
            Validation.check(
                    monitorAddress == null || List.of("127.0.0.1", "0.0.0.0").contains(monitorAddress.host()),
                    () -> "listen.monitor_address=" + monitorAddress + ", expected the host 127.0.0.1 or 0.0.0.0");
        }
    }

    /** The roles that a node can have. */
    public static final List<NodeRole> ROLES =
            List.of(NodeRole.CATALOG, NodeRole.INTAKE, NodeRole.RULE, NodeRole.MIXED, NodeRole.COORDINATOR);

    public MemberConfig {
        Validation.checkName("id", id);
        Validation.check(
                role != null && ROLES.contains(role),
                () -> "role of " + id + " must be catalog, intake, rule, mixed or coordinator");
        Validation.checkRange("rack", rack, 0, 9_999);
        if (zone != null) {
            Validation.checkRange("zone", zone, 0, 9_999);
        }
        Validation.checkPresent("address", address);
        boolean isCoordinator = role == NodeRole.COORDINATOR;
        Validation.check(
                (clientAddress != null) == isCoordinator && (httpAddress != null) == isCoordinator,
                () -> id + ": a coordinator needs client_address and http_address, and no other role may have them");
        Validation.check(
                isCoordinator || listen == null || (listen.clientAddress() == null && listen.httpAddress() == null),
                () -> id + ": only a coordinator may have listen.client_address and listen.http_address");
        Validation.check(
                cores == null || (cores > 0 && cores <= 1_024),
                () -> "cores=" + cores + ", expected above 0 and at most 1024");
    }

    /** Creates a member with as many of {@code addresses} as its role needs. */
    public static MemberConfig create(
            String id, NodeRole role, int rack, @Nullable Double cores, Supplier<Address> addresses) {
        return role == NodeRole.COORDINATOR
                ? new MemberConfig(id, role, rack, null, addresses.get(), addresses.get(), addresses.get(), null, cores)
                : new MemberConfig(id, role, rack, null, addresses.get(), null, null, null, cores);
    }

    /** Returns the role as files and node ids spell it. */
    public static String formatRole(NodeRole role) {
        return role.name().toLowerCase(Locale.ROOT);
    }

    /** Returns this member with the addresses that it binds in place of the advertised ones. */
    public MemberConfig withListenAddresses() {
        return listen == null
                ? this
                : new MemberConfig(
                        id,
                        role,
                        rack,
                        zone,
                        listen.address() == null ? address : listen.address(),
                        listen.clientAddress() == null ? clientAddress : listen.clientAddress(),
                        listen.httpAddress() == null ? httpAddress : listen.httpAddress(),
                        null,
                        cores);
    }

    public MemberConfig withZone(@Nullable Integer newZone) {
        return new MemberConfig(id, role, rack, newZone, address, clientAddress, httpAddress, listen, cores);
    }

    public Stream<Address> listAddresses() {
        return Stream.of(address, clientAddress, httpAddress).filter(Objects::nonNull);
    }

    public int countLoops() {
        return role == NodeRole.COORDINATOR && cores != null
                ? Math.clamp(cores.longValue(), 1, LoopIds.MAX_LOOP_COUNT)
                : 1;
    }

    public Member toMember(boolean hasTls) {
        var member = Member.newBuilder().setId(id).setRole(role).setRack(rack).setAddress(address.toString());
        if (zone != null) {
            member.setZone(zone);
        }
        if (clientAddress != null) {
            member.setClientAddress(clientAddress.toString())
                    .setHttpUrl((hasTls ? "https://" : "http://") + httpAddress);
        }
        return member.setLoopCount(countLoops() > 1 ? countLoops() : 0).build();
    }
}
