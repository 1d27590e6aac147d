package io.shunt.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.security.Security;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Resolves host names. A lookup cannot be interrupted and may take half a minute, so each name has a daemon thread for
 * which nothing else waits. Thread-safe.
 */
public final class HostResolver {
    static final HostResolver SYSTEM = new HostResolver(host -> List.of(InetAddress.getAllByName(host)));

    /** The JVM refreshes a stale entry on the calling thread, which takes 10 s for each silent name server. */
    private static final long MAX_REFRESH_WAIT_MILLIS = 100;

    private final Lookup lookup;
    private final Map<String, List<InetAddress>> lastAddressesByHost = new ConcurrentHashMap<>();
    private final Map<String, CompletableFuture<List<InetAddress>>> runningLookupByHost = new ConcurrentHashMap<>();
    private final Executor executor = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("shunt-resolver").daemon().factory());

    interface Lookup {
        List<InetAddress> resolveHost(String host) throws UnknownHostException;
    }

    HostResolver(Lookup lookup) {
        this.lookup = lookup;
    }

    /**
     * Makes this JVM notice a changed address within 2 s instead of 30 s, and keep the last known one while DNS fails.
     * It affects the whole JVM and must precede the first lookup, so only a main method calls it.
     */
    public static void configureJvmCache() {
        Security.setProperty("networkaddress.cache.ttl", "2");
        Security.setProperty("networkaddress.cache.negative.ttl", "1");
        Security.setProperty("networkaddress.cache.stale.ttl", "3600");
    }

    /** Returns the last known addresses of {@code host} if its lookup is slow. The lookup then continues, for later calls. */
    CompletableFuture<List<InetAddress>> resolveHost(String host) {
        List<InetAddress> lastAddresses = lastAddressesByHost.get(host);
        CompletableFuture<List<InetAddress>> addresses = startLookup(host);
        return lastAddresses == null
                ? addresses
                : addresses.copy().completeOnTimeout(lastAddresses, MAX_REFRESH_WAIT_MILLIS, MILLISECONDS);
    }

    /** Starts a lookup of {@code host}, unless one is running. */
    private CompletableFuture<List<InetAddress>> startLookup(String host) {
        var addresses = new CompletableFuture<List<InetAddress>>();
        CompletableFuture<List<InetAddress>> running = runningLookupByHost.putIfAbsent(host, addresses);
        if (running != null) {
            return running;
        }
        executor.execute(() -> {
            try {
                List<InetAddress> resolved = lookup.resolveHost(host);
                lastAddressesByHost.put(host, resolved);
                addresses.complete(resolved);
            } catch (UnknownHostException | RuntimeException e) {
                addresses.completeExceptionally(e);
            } finally {
                runningLookupByHost.remove(host);
            }
        });
        return addresses;
    }
}
