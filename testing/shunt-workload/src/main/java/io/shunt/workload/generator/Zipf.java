package io.shunt.workload.generator;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** A Zipf distribution over the ranks 0 to {@code size - 1}, of which 0 is the most likely. */
final class Zipf {
    private final double[] cumulativeShares;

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
    }

    double getShare(int rank) {
        return cumulativeShares[rank] - (rank == 0 ? 0 : cumulativeShares[rank - 1]);
    }

    int drawRank(RandomGenerator random) {
        int index = Arrays.binarySearch(cumulativeShares, random.nextDouble());
        return index >= 0 ? index : -index - 1;
    }
}
