package io.shunt.bench.peer;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/** The integer parameters of a peer. {@code SHUNT_PEER_TUNING}, which the nodes inherit, overrides them as {@code a=1,b=2}. */
public record PeerParameters(Map<String, Integer> defaults, Map<String, Integer> overrides) {
    public static PeerParameters fromEnvironment(Map<String, Integer> defaults) {
        Map<String, Integer> overrides = new TreeMap<>();
        for (String item : System.getenv().getOrDefault("SHUNT_PEER_TUNING", "").split(",", -1)) {
            String[] pair = item.split("=", 2);
            if (pair.length == 2 && defaults.containsKey(pair[0])) {
                overrides.put(pair[0], Integer.parseInt(pair[1]));
            } else if (!item.isEmpty()) {
                throw new IllegalArgumentException("SHUNT_PEER_TUNING has \"%s\", expected KEY=INTEGER with a key of %s"
                        .formatted(item, new TreeSet<>(defaults.keySet())));
            }
        }
        return new PeerParameters(defaults, overrides);
    }

    public int getValue(String key) {
        return overrides.getOrDefault(key, requireNonNull(defaults.get(key), key));
    }

    /** Converts a parameter in milliseconds. */
    public long getNanos(String key) {
        return MILLISECONDS.toNanos(getValue(key));
    }

    /** Returns the overrides as a report lists them. */
    public Map<String, String> describeOverrides() {
        Map<String, String> settings = new TreeMap<>();
        overrides.forEach((key, value) -> settings.put("tuning." + key, value.toString()));
        return settings;
    }
}
