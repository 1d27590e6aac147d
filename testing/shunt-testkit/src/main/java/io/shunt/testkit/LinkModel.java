package io.shunt.testkit;

import java.util.random.RandomGenerator;

/** Gives the one-way delay of a packet. */
@FunctionalInterface
public interface LinkModel {
    long drawDelayNanos(SimulatedNode sender, SimulatedNode receiver, RandomGenerator random);
}
