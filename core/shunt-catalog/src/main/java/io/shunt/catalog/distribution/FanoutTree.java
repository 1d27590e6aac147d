package io.shunt.catalog.distribution;

import java.util.ArrayList;
import java.util.List;

/** Arranges {@code nodeIds} in levels. The catalog replicas serve the first {@code rootCount}, and each node up to {@code childCount} later ones. */
record FanoutTree(List<String> nodeIds, int rootCount, int childCount) {
    List<String> listChildren(String nodeId) {
        int index = nodeIds.indexOf(nodeId);
        int firstIndex = index < 0 ? nodeIds.size() : Math.min(nodeIds.size(), rootCount + index * childCount);
        return nodeIds.subList(firstIndex, Math.min(nodeIds.size(), firstIndex + childCount));
    }

    /** Returns the parent first. */
    List<String> listAncestors(String nodeId) {
        List<String> ancestorIds = new ArrayList<>();
        int index = nodeIds.indexOf(nodeId);
        while (index >= rootCount) {
            index = (index - rootCount) / childCount;
            ancestorIds.add(nodeIds.get(index));
        }
        return ancestorIds;
    }
}
