package io.shunt.api;

/** What a matching rule does to a parcel. */
public enum Action {
    INSPECT,
    BLOCK
}
