package io.shunt.client;

import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.wire.Failure;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The coordinators that calls can be sent to. */
interface Coordinators extends Component {
    /** Returns the best connected link on which {@code call} has no running attempt, or null. */
    @Nullable
    CoordinatorLink select(RoutedCall<?> call);

    /** Returns why no coordinator can be reached, or null if one is connected or may be about to. */
    default @Nullable Failure findConnectionFailure() {
        return null;
    }

    /** Returns whether a call may be sent more than once. */
    boolean allowsResends();

    /** Connects to the coordinators that calls for {@code stations} will need. */
    default void connectStations(List<String> stations) {}

    default void close() {}

    /** Returns the links to the discovered coordinators. */
    default List<CoordinatorLink> listMemberLinks() {
        return List.of();
    }
}
