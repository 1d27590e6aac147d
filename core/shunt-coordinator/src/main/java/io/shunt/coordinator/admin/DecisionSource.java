package io.shunt.coordinator.admin;

import io.shunt.protocol.wire.DecisionReport;
import io.shunt.protocol.wire.DecisionsRequest;

/** This coordinator's decision log, as its searches see it. Only the event loop calls it. */
@FunctionalInterface
public interface DecisionSource {
    /** Starts the search unless it has started, and returns its findings so far. A search that is not polled ends. */
    DecisionReport pollSearch(DecisionsRequest request);
}
