package io.shunt.http;

import io.netty.handler.codec.http.HttpMethod;
import io.shunt.protocol.wire.TokenRole;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One operation of the API.
 *
 * @param path can have one parameter in braces, whose value may contain slashes
 * @param parameters the names of its query parameters; a request with a token and any other name is invalid
 * @param bodyRole the role without which its body is not read; the coordinator authorizes every request again
 */
record Route(
        HttpMethod method,
        String path,
        boolean needsToken,
        @Nullable TokenRole bodyRole,
        List<String> parameters,
        Handler handler) {
    /** Starts the work of one request without blocking. It throws, or fails its future, with {@link ShuntException}. */
    @FunctionalInterface
    interface Handler {
        CompletableFuture<Reply> handle(Exchange exchange);
    }

    boolean isTemplate() {
        return path.contains("{");
    }

    /** Returns whether {@code requestPath} has the text of this template before and after its parameter. */
    boolean matchesTemplate(String requestPath) {
        int prefixLength = path.indexOf('{');
        return requestPath.length() >= prefixLength + getSuffix().length()
                && requestPath.regionMatches(0, path, 0, prefixLength)
                && requestPath.endsWith(getSuffix());
    }

    /** Returns the text of this template after its parameter. */
    String getSuffix() {
        return path.substring(path.indexOf('}') + 1);
    }

    /** Returns {@code queryParameters} and the parameter of the path, if that has one. */
    Map<String, List<String>> addPathParameter(String requestPath, Map<String, List<String>> queryParameters) {
        if (!isTemplate()) {
            return queryParameters;
        }
        int start = path.indexOf('{');
        Map<String, List<String>> allParameters = new HashMap<>(queryParameters);
        allParameters.put(
                path.substring(start + 1, path.indexOf('}')),
                List.of(requestPath.substring(
                        start, requestPath.length() - getSuffix().length())));
        return allParameters;
    }

    static Route createGet(String path, Handler handler, String... parameters) {
        return new Route(HttpMethod.GET, path, true, null, List.of(parameters), handler);
    }

    static Route createPost(String path, TokenRole role, Handler handler, String... parameters) {
        return new Route(HttpMethod.POST, path, true, role, List.of(parameters), handler);
    }

    static Route createPublicGet(String path, Handler handler) {
        return new Route(HttpMethod.GET, path, false, null, List.of(), handler);
    }
}
