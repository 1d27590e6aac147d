package io.shunt.client;

import io.shunt.protocol.runtime.Peer;

/** One coordinator in this process, which is neither monitored nor replaced. */
final class LocalCoordinator implements Coordinators {
    private final CoordinatorLink link;

    LocalCoordinator(Peer peer) {
        link = new CoordinatorLink(peer, new CoordinatorLink.PeerLoad());
    }

    @Override
    public CoordinatorLink select(RoutedCall<?> call) {
        return link;
    }

    @Override
    public boolean allowsResends() {
        return false;
    }
}
