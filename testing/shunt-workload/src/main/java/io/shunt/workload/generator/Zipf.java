package io.shunt.workload.generator;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** A Zipf distribution over the ranks 0 to {@code size - 1}, of which 0 is the most likely. */
final class Zipf {
    private static final int BUCKET_COUNT = 1 << 14;

    private final double[] cumulativeShares;

    /** The lowest rank of each equal part of the unit interval, which spares a draw most cache misses of its search. */
    private final int[] firstRanks = new int[BUCKET_COUNT + 1];

    Zipf(int size, double exponent) {
        cumulativeShares = new double[size];
        double sum = 0;
        for (int rank = 0; rank < size; rank++) {
            sum += StrictMath.pow(rank + 1, -exponent);
            cumulativeShares[rank] = sum;
        }
        for (int rank = 0; rank < size; rank++) {
            cumulativeShares[rank] /= sum;
        }
        Arrays.setAll(firstRanks, bucket -> findRank((double) bucket / BUCKET_COUNT, 0, size));
    }

    double getShare(int rank) {
        return cumulativeShares[rank] - (rank == 0 ? 0 : cumulativeShares[rank - 1]);
    }

    int drawRank(RandomGenerator random) {
        double share = random.nextDouble();
        int bucket = (int) (share * BUCKET_COUNT);
        return findRank(share, firstRanks[bucket], firstRanks[bucket + 1]);
    }

    private int findRank(double share, int fromRank, int toRank) {
        int index = Arrays.binarySearch(cumulativeShares, fromRank, toRank, share);
        return index >= 0 ? index : -index - 1;
    }
}
