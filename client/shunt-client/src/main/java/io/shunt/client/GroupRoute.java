package io.shunt.client;

import io.shunt.protocol.CoordinatorRouting;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The order in which the calls of one replica group prefer the coordinators. All clients derive it alike, so the group's
 * queries meet in one coordinator and share packets.
 *
 * @param ownLinks the group's coordinator, and its share of those that no group prefers
 * @param forFirstAttempts starts with {@code ownLinks}
 * @param forRetries starts with the coordinators of all groups, which have traffic and so know which workers are slow
 */
record GroupRoute(
        Set<CoordinatorLink> ownLinks, List<CoordinatorLink> forFirstAttempts, List<CoordinatorLink> forRetries) {

    /** {@code memberLinks} are in the order of {@link CoordinatorRouting#listCoordinators}. {@code seedLinks} come last. */
    static GroupRoute compute(
            int groupId, int groupCount, List<CoordinatorLink> memberLinks, List<CoordinatorLink> seedLinks) {
        List<Integer> indexes =
                new ArrayList<>(IntStream.range(0, memberLinks.size()).boxed().toList());
        List<CoordinatorLink> ownLinks = indexes.stream()
                .filter(index -> index == groupId % memberLinks.size() || index % groupCount == groupId)
                .map(memberLinks::get)
                .toList();
        Collections.shuffle(indexes, new SplittableRandom(groupId));
        indexes.sort(Comparator.comparing(index -> index >= groupCount));
        List<CoordinatorLink> forRetries = Stream.concat(indexes.stream().map(memberLinks::get), seedLinks.stream())
                .toList();
        return new GroupRoute(
                Set.copyOf(ownLinks),
                Stream.concat(ownLinks.stream(), forRetries.stream()).distinct().toList(),
                forRetries);
    }
}
