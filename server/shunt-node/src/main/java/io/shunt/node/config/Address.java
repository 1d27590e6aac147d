package io.shunt.node.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A {@code host:port}. An IPv6 host keeps its brackets. */
public record Address(String host, int port) {
    private static final Pattern FORMAT = Pattern.compile("([\\w.-]+|\\[[0-9A-Fa-f:.]+]):(\\d{1,5})");
    private static final Pattern LOOPBACK = Pattern.compile("localhost|127(\\.\\d+){3}|\\[::1]");

    public Address {
        Validation.checkRange("port", port, 1, 65_535);
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static Address parse(String text) {
        Matcher matcher = FORMAT.matcher(text);
        Validation.check(matcher.matches(), () -> "address=\"" + text + "\", expected HOST:PORT");
        return new Address(matcher.group(1), Integer.parseInt(matcher.group(2)));
    }

    static boolean isHost(String text) {
        return FORMAT.matcher(text + ":1").matches();
    }

    boolean isLoopback() {
        return LOOPBACK.matcher(host).matches();
    }

    @JsonValue
    @Override
    public String toString() {
        return host + ":" + port;
    }
}
