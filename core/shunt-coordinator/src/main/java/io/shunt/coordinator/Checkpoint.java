package io.shunt.coordinator;

/** The stages at which the coordinator holds a row, so that a move never needs the previous node. */
enum Checkpoint {
    INPUT,
    SCORED,
    JOINED
}
