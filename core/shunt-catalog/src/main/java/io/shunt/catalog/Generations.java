package io.shunt.catalog;

import io.shunt.catalog.witness.LogPositions;
import io.shunt.protocol.wire.CatalogGeneration;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.HistoryHead;
import io.shunt.protocol.wire.LogPosition;

/** Numbers and compares catalog generations. See journal/decisions/catalog-generations.md. */
public final class Generations {
    /** The log position of a generation's first snapshot. */
    public static final LogPosition SEED_POSITION = LogPositions.create(1, 1, 1);

    private Generations() {}

    public static CatalogGeneration getGeneration(ClusterState topology) {
        return topology.hasGeneration() ? topology.getGeneration() : createGeneration(0, topology.getCatalogId());
    }

    public static CatalogGeneration createGeneration(long number, long id) {
        return CatalogGeneration.newBuilder().setNumber(number).setId(id).build();
    }

    /** Returns the generation that a seal of the log of {@code topology} starts. */
    static CatalogGeneration createSealSuccessor(ClusterState topology, long randomId) {
        return createGeneration(topology.getGeneration().getNumber() + 1, randomId | 1);
    }

    /** Skips one number, which a seal that no witness has recorded may have used. */
    public static CatalogGeneration createRecoverySuccessor(long highestNumber, long randomId) {
        return createGeneration(highestNumber + 2, randomId | 1);
    }

    /** Returns whether no seal of {@code recorded} can have the number of {@code next}. */
    public static boolean isRecoverySuccessor(CatalogGeneration next, CatalogGeneration recorded) {
        return next.getNumber() >= recorded.getNumber() + 2;
    }

    static boolean isSealSuccessor(CatalogGeneration next, CatalogGeneration previous) {
        return next.getNumber() == previous.getNumber() + 1;
    }

    /** Returns whether {@code later} has a higher epoch and generation than {@code topology}, with no recovery in between. */
    public static boolean precedesSeal(ClusterState topology, ClusterState later) {
        return topology.getCatalogId() == later.getCatalogId()
                && topology.getLineage().getGenerationNumber()
                        == later.getLineage().getGenerationNumber()
                && topology.getGeneration().getNumber() < later.getGeneration().getNumber()
                && topology.getEpoch() < later.getEpoch();
    }

    /** Orders by generation, and then by epoch. */
    public static boolean isNewer(ClusterState topology, ClusterState other) {
        long number = topology.getGeneration().getNumber();
        long otherNumber = other.getGeneration().getNumber();
        return number == otherNumber ? topology.getEpoch() > other.getEpoch() : number > otherNumber;
    }

    /** Orders by generation, and then by version. */
    public static boolean isNewer(HistoryHead head, HistoryHead other) {
        return head.getGenerationNumber() == other.getGenerationNumber()
                ? head.getId().getVersion() > other.getId().getVersion()
                : head.getGenerationNumber() > other.getGenerationNumber();
    }
}
