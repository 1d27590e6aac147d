package io.shunt.protocol;

import static java.util.Objects.requireNonNull;

import io.shunt.protocol.runtime.LoopIds;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.GroupMove;
import io.shunt.protocol.wire.GroupMoves;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.ReplicaGroup;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Gives each replica group an ordered list of coordinator {@linkplain LoopIds loops}, which all clients and coordinators
 * derive alike. The first usable one is the group's <i>home</i>. It gets the group's screens and its part of every sweep,
 * so they share packets, results and one queue. No answer depends on it. See journal/decisions/home-coordinators.md.
 *
 * <p>The default homes follow from the topology alone. {@link GroupMoves} override some of them, to even out the load.
 * Not thread-safe.
 */
public final class Assignment {
    /** The leading loops of a group's list are in different failure domains, as far as the cluster has any. */
    private static final int SEPARATED_LOOP_COUNT = 3;

    private final List<Member> loops;
    private final Map<String, Member> loopById;
    private final Map<Integer, Slot> slotByGroupId;
    private final GroupMoves moves;
    private final Map<Integer, List<Member>> movedHomesByGroupId = new HashMap<>();
    private final Map<Integer, List<Member>> orderByGroupId = new HashMap<>();

    /** A group is the one with {@code groupIndex} among those whose default home is the loop with {@code loopIndex}. */
    private record Slot(int loopIndex, int groupIndex) {}

    /** Creates the default assignment. */
    public Assignment(ClusterState state) {
        loops = interleaveLoops(state);
        loopById = new HashMap<>();
        loops.forEach(loop -> loopById.put(loop.getId(), loop));
        slotByGroupId = assignSlots(state, loops);
        moves = GroupMoves.getDefaultInstance();
    }

    private Assignment(Assignment defaults, GroupMoves moves) {
        loops = defaults.loops;
        loopById = defaults.loopById;
        slotByGroupId = defaults.slotByGroupId;
        this.moves = moves;
        for (GroupMove move : moves.getMovesList()) {
            List<Member> homes = move.getHomeIdsList().stream()
                    .distinct()
                    .map(loopById::get)
                    .filter(Objects::nonNull)
                    .toList();
            if (!homes.isEmpty() && slotByGroupId.containsKey(move.getGroupId())) {
                movedHomesByGroupId.put(move.getGroupId(), homes);
            }
        }
    }

    /** Returns this assignment with {@code newMoves} in place of its moves. It ignores unknown groups and loops. */
    public Assignment withMoves(GroupMoves newMoves) {
        return new Assignment(this, newMoves);
    }

    public GroupMoves getMoves() {
        return moves;
    }

    /** Returns all coordinator loops. Every prefix is spread evenly over the machines, racks and zones. */
    public List<Member> getLoops() {
        return loops;
    }

    /** Returns how many of the leading {@linkplain #getLoops loops} are a default home. The others are spares. */
    public int getDefaultHomeCount() {
        return Math.min(loops.size(), slotByGroupId.size());
    }

    public boolean hasGroup(int groupId) {
        return slotByGroupId.containsKey(groupId);
    }

    public Member getDefaultHome(int groupId) {
        return loops.get(getSlot(groupId).loopIndex());
    }

    /** Returns the group's home while all loops are usable. A group that is too hot for one loop has several. */
    public List<Member> listHomes(int groupId) {
        List<Member> movedHomes = movedHomesByGroupId.get(groupId);
        return movedHomes != null ? movedHomes : List.of(getDefaultHome(groupId));
    }

    /** Returns all loops in the group's order: its {@linkplain #listHomes homes}, and then their substitutes. */
    public List<Member> listLoops(int groupId) {
        return orderByGroupId.computeIfAbsent(groupId, this::computeOrder);
    }

    private Slot getSlot(int groupId) {
        return requireNonNull(slotByGroupId.get(groupId), () -> "group_id=" + groupId + " has no coordinator");
    }

    private static List<Member> interleaveLoops(ClusterState state) {
        List<Member> members = state.getMembersList().stream()
                .filter(member -> member.getRole() == NodeRole.COORDINATOR)
                .toList();
        Map<Integer, Integer> countByRack = new HashMap<>();
        Map<List<Integer>, Integer> countByLayerAndZone = new HashMap<>();
        Map<String, Long> rankById = new HashMap<>();
        for (Member member : members) {
            int layer = countByRack.merge(member.getRack(), 1, Integer::sum);
            int zoneRank = countByLayerAndZone.merge(List.of(layer, member.getZone()), 1, Integer::sum);
            rankById.put(member.getId(), (long) layer << Integer.SIZE | zoneRank);
        }
        return LoopIds.listLoops(members.stream()
                .sorted(Comparator.comparing(member -> requireNonNull(rankById.get(member.getId()))))
                .toList());
    }

    /**
     * Rendezvous hashing in rounds, in each of which a loop takes one group. So the loops' group counts differ by at most
     * one, and a change of the loops moves few groups. A new group has the highest id, so it comes last.
     */
    private static Map<Integer, Slot> assignSlots(ClusterState state, List<Member> loops) {
        int[] groupIds = state.getGroupsList().stream()
                .mapToInt(ReplicaGroup::getId)
                .sorted()
                .toArray();
        long[] loopHashes = loops.stream()
                .limit(groupIds.length)
                .mapToLong(loop -> new SplittableRandom(loop.getId().hashCode()).nextLong())
                .toArray();
        int[] groupCounts = new int[loopHashes.length];
        Map<Integer, Slot> slotByGroupId = new HashMap<>();
        for (int index = 0; index < groupIds.length && loopHashes.length > 0; index++) {
            int round = index / loopHashes.length;
            int bestIndex = -1;
            long bestWeight = 0;
            for (int loopIndex = 0; loopIndex < loopHashes.length; loopIndex++) {
                if (groupCounts[loopIndex] == round) {
                    long weight = new SplittableRandom(loopHashes[loopIndex] + groupIds[index]).nextLong();
                    if (bestIndex < 0 || weight > bestWeight) {
                        bestIndex = loopIndex;
                        bestWeight = weight;
                    }
                }
            }
            slotByGroupId.put(groupIds[index], new Slot(bestIndex, groupCounts[bestIndex]++));
        }
        return slotByGroupId;
    }

    private List<Member> computeOrder(int groupId) {
        List<Member> order = new ArrayList<>(listHomes(groupId));
        List<Member> substitutes = listSubstitutes(getSlot(groupId));
        substitutes.removeAll(order);
        int separatedCount = order.size() + SEPARATED_LOOP_COUNT - 1;
        while (order.size() < separatedCount && !substitutes.isEmpty()) {
            Member farthest = Collections.min(substitutes, Comparator.comparingInt(loop -> sumProximity(loop, order)));
            substitutes.remove(farthest);
            order.add(farthest);
        }
        order.addAll(substitutes);
        return List.copyOf(order);
    }

    /**
     * All default homes have their substitutes at the same offsets, so each loop substitutes for equally many groups. The
     * groups of one home start at different offsets. Spares come last, because they do not know which workers are slow.
     */
    private List<Member> listSubstitutes(Slot slot) {
        int homeCount = getDefaultHomeCount();
        List<Integer> offsets =
                new ArrayList<>(IntStream.range(1, homeCount).boxed().toList());
        Collections.shuffle(offsets, new SplittableRandom(homeCount));
        int stride = Math.max(1, offsets.size() / Math.ceilDiv(slotByGroupId.size(), homeCount));
        Collections.rotate(offsets, -slot.groupIndex() * stride);
        offsets.addFirst(0);
        List<Member> spares = new ArrayList<>(loops.subList(homeCount, loops.size()));
        Collections.rotate(spares, -slot.loopIndex());
        List<Member> substitutes = new ArrayList<>(loops.size());
        offsets.forEach(offset -> substitutes.add(loops.get((slot.loopIndex() + offset) % homeCount)));
        substitutes.addAll(spares);
        return substitutes;
    }

    /** Returns a measure of how likely {@code loop} fails together with some of {@code others}. */
    private static int sumProximity(Member loop, List<Member> others) {
        int proximity = 0;
        for (Member other : others) {
            if (LoopIds.getNodeId(loop.getId()).equals(LoopIds.getNodeId(other.getId()))) {
                proximity += 1 << 16;
            } else if (loop.getRack() == other.getRack()) {
                proximity += 1 << 8;
            } else if (loop.getZone() == other.getZone()) {
                proximity++;
            }
        }
        return proximity;
    }
}
