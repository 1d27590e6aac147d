package io.shunt.peer;

import io.grpc.EquivalentAddressGroup;
import io.grpc.NameResolver;
import io.grpc.NameResolverProvider;
import io.grpc.NameResolverRegistry;
import io.grpc.StatusOr;
import io.shunt.node.config.Address;
import java.net.URI;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Resolves one target to a fixed list of addresses. */
final class StaticResolver extends NameResolverProvider {
    private static final AtomicInteger NEXT_INDEX = new AtomicInteger();

    private final String scheme = "static" + NEXT_INDEX.getAndIncrement();
    private final List<EquivalentAddressGroup> backends;

    private StaticResolver(List<Address> addresses) {
        backends = addresses.stream()
                .map(address -> new EquivalentAddressGroup(Channels.resolveAddress(address)))
                .toList();
    }

    /** Returns a target that resolves to {@code addresses}. */
    static String register(List<Address> addresses) {
        var resolver = new StaticResolver(addresses);
        NameResolverRegistry.getDefaultRegistry().register(resolver);
        return resolver.scheme + ":///peer";
    }

    @Override
    public @Nullable NameResolver newNameResolver(URI target, NameResolver.Args arguments) {
        return !scheme.equals(target.getScheme())
                ? null
                : new NameResolver() {
                    @Override
                    public String getServiceAuthority() {
                        return "peer";
                    }

                    @Override
                    public void start(Listener2 listener) {
                        listener.onResult(ResolutionResult.newBuilder()
                                .setAddressesOrError(StatusOr.fromValue(backends))
                                .build());
                    }

                    @Override
                    public void shutdown() {}
                };
    }

    @Override
    public String getDefaultScheme() {
        return scheme;
    }

    @Override
    protected boolean isAvailable() {
        return true;
    }

    @Override
    protected int priority() {
        return 0;
    }
}
