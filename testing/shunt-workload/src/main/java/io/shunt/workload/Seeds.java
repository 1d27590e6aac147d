package io.shunt.workload;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Derives independent random sources from one seed, so that adding a draw in one place changes no other. */
public final class Seeds {
    private Seeds() {}

    public static SplittableRandom createRandom(long seed, String purpose, long index) {
        return new SplittableRandom(mix(mix(mix(seed) + purpose.hashCode()) + index));
    }

    @SafeVarargs
    public static <T> T choose(RandomGenerator random, T... options) {
        return options[random.nextInt(options.length)];
    }

    /** Returns a permutation of {@code items}. */
    public static <T> List<T> shuffle(List<T> items, RandomGenerator random) {
        List<T> shuffled = new ArrayList<>(items);
        Collections.shuffle(shuffled, random);
        return shuffled;
    }

    private static long mix(long value) {
        return new SplittableRandom(value).nextLong();
    }
}
