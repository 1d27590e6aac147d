package io.shunt.transport;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Resolves host names. A lookup cannot be interrupted and may take half a minute, so each name has a daemon thread for
 * which nothing else waits. Thread-safe.
 */
final class HostResolver {
    static final HostResolver SYSTEM = new HostResolver(InetAddress::getByName);

    private final Lookup lookup;
    private final Map<String, CompletableFuture<InetAddress>> runningLookupByHost = new ConcurrentHashMap<>();
    private final Executor executor = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("shunt-resolver").daemon().factory());

    interface Lookup {
        InetAddress resolveHost(String host) throws UnknownHostException;
    }

    HostResolver(Lookup lookup) {
        this.lookup = lookup;
    }

    /** Starts a lookup of {@code host}, unless one is running. */
    CompletableFuture<InetAddress> resolveHost(String host) {
        var address = new CompletableFuture<InetAddress>();
        CompletableFuture<InetAddress> running = runningLookupByHost.putIfAbsent(host, address);
        if (running != null) {
            return running;
        }
        executor.execute(() -> {
            try {
                address.complete(lookup.resolveHost(host));
            } catch (UnknownHostException | RuntimeException e) {
                address.completeExceptionally(e);
            } finally {
                runningLookupByHost.remove(host);
            }
        });
        return address;
    }
}
