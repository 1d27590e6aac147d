package io.shunt.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.client.ShuntClient;
import io.shunt.protocol.auth.RequestRates;
import io.shunt.protocol.auth.Tokens;
import io.shunt.protocol.codec.Sha256;
import io.shunt.protocol.runtime.LargeRequestQueue;
import io.shunt.protocol.wire.TokenRole;
import java.net.URI;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides from a request's headers alone whether its body is read, and which route handles it. Thread-safe. */
final class Router {
    private static final String BEARER_PREFIX = "Bearer ";

    /** What the headers of a request lead to. */
    sealed interface Decision {}

    record Admitted(Exchange exchange, boolean isCompressed) implements Decision {}

    record Refused(Reply reply) implements Decision {}

    private final Backend backend;
    private final HttpLimits limits;
    private final Executor bulkExecutor;
    private final LargeRequestQueue largeRequests = new LargeRequestQueue(
            System::nanoTime,
            (delayNanos, task) -> {
                var timer = ForkJoinPool.commonPool().schedule(task, delayNanos, TimeUnit.NANOSECONDS);
                return () -> timer.cancel(/* mayInterruptIfRunning= */ false);
            },
            Runtime.getRuntime().maxMemory());
    private final ByteBudget bodyBudget;
    private final Map<String, List<Route>> routesByPath;
    private final RequestRates requestRates;
    private final GracefulStop gracefulStop = new GracefulStop(System.nanoTime());

    Router(Backend backend, List<Route> routes, HttpLimits limits, Executor bulkExecutor) {
        this.backend = backend;
        this.limits = limits;
        this.bulkExecutor = bulkExecutor;
        this.requestRates = new RequestRates(limits.requestsPerSecond());
        this.bodyBudget = new ByteBudget(limits.maxBufferedBytes());
        this.routesByPath = routes.stream().collect(Collectors.groupingBy(Route::path));
    }

    static List<Route> createRoutes(Backend backend) {
        return Stream.of(
                        QueryRoutes.createRoutes(backend),
                        new RuleRoutes().createRoutes(),
                        ProposalRoutes.createRoutes(),
                        DecisionRoutes.createRoutes(),
                        RecallJobRoutes.createRoutes(),
                        MonitoringRoutes.createRoutes(backend),
                        OperatorRoutes.createRoutes(),
                        ScorerRoutes.createRoutes(),
                        StaticRoutes.createRoutes())
                .flatMap(List::stream)
                .toList();
    }

    Backend getBackend() {
        return backend;
    }

    GracefulStop getGracefulStop() {
        return gracefulStop;
    }

    Decision routeRequest(HttpRequest request, long arrivalNanos) {
        try {
            QueryStringDecoder uri = decodeUri(request.uri());
            List<Route> routes = findRoutes(uri.path());
            if (routes.isEmpty()) {
                return new Refused(Reply.ofError(404, "NOT_FOUND", "path=" + uri.path() + " is not a route"));
            }
            Route route = selectRoute(routes, request.method());
            if (route == null) {
                return new Refused(createMethodRefusal(routes, request.method()));
            }
            if (route.path().equals(MonitoringRoutes.READINESS_PATH)) {
                gracefulStop.recordProbe(arrivalNanos);
            }
            ShuntClient client = null;
            if (route.needsToken()) {
                ByteString tokenHash = hashBearerToken(request);
                client = authenticate(tokenHash);
                // The rate limiter would refuse an arrivalNanos that is far before another connection's.
                requestRates.admitRequest(tokenHash, System.nanoTime());
                gracefulStop.recordRequest(arrivalNanos);
                checkRole(route, tokenHash);
                checkParameters(route, uri.parameters());
            }
            // Only a caller with a token can make the server hold a body.
            RequestBody body = new RequestBody(client == null ? 0 : limits.maxBodyBytes(), bodyBudget);
            body.checkDeclaredSize(HttpUtil.getContentLength(request, 0L));
            String traceParent = request.headers().get("traceparent");
            return new Admitted(
                    new Exchange(
                            route,
                            client == null || traceParent == null ? client : client.withTraceParent(traceParent),
                            route.addPathParameter(uri.path(), uri.parameters()),
                            request.headers(),
                            body,
                            bulkExecutor,
                            largeRequests,
                            arrivalNanos),
                    GzipDecoder.isCompressed(request));
        } catch (ShuntException e) {
            return new Refused(Reply.ofFailure(e));
        }
    }

    /** Returns a route for each method of {@code path}. Of several matching templates, that with the longest suffix applies. */
    private List<Route> findRoutes(String path) {
        List<Route> routes = routesByPath.get(path);
        return routes != null
                ? routes
                : routesByPath.values().stream()
                        .filter(candidates -> candidates.getFirst().isTemplate()
                                && candidates.getFirst().matchesTemplate(path))
                        .max(Comparator.comparingInt(
                                candidates -> candidates.getFirst().getSuffix().length()))
                        .orElse(List.of());
    }

    private static @Nullable Route selectRoute(List<Route> routes, HttpMethod requestMethod) {
        HttpMethod method = requestMethod.equals(HttpMethod.HEAD) ? HttpMethod.GET : requestMethod;
        for (Route route : routes) {
            if (route.method().equals(method)) {
                return route;
            }
        }
        return null;
    }

    private static Reply createMethodRefusal(List<Route> routes, HttpMethod requestMethod) {
        List<String> methods =
                routes.stream().map(route -> route.method().name()).toList();
        String message = "method=%s, expected %s".formatted(requestMethod, String.join(" or ", methods));
        return Reply.ofError(405, "METHOD_NOT_ALLOWED", message)
                .withHeaders(Map.of("Allow", String.join(", ", methods).replace("GET", "GET, HEAD")));
    }

    private static QueryStringDecoder decodeUri(String target) {
        try {
            QueryStringDecoder uri = target.startsWith("/")
                    ? new QueryStringDecoder(target)
                    : new QueryStringDecoder(URI.create(target));
            // Decoding is lazy.
            var _ = uri.path();
            var _ = uri.parameters();
            return uri;
        } catch (IllegalArgumentException e) {
            throw ShuntException.invalidArgument("malformed request target: " + e.getMessage());
        }
    }

    private static ByteString hashBearerToken(HttpRequest request) {
        String header = request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
        if (!header.regionMatches(/* ignoreCase= */ true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
            throw new ShuntException(ErrorCode.UNAUTHENTICATED, "expected the header \"Authorization: Bearer TOKEN\"");
        }
        String token = header.substring(BEARER_PREFIX.length()).strip();
        // Netty decodes a header as ISO 8859-1, so this restores the bytes that the caller sent.
        return Sha256.hash(ByteString.copyFrom(token, ISO_8859_1));
    }

    private ShuntClient authenticate(ByteString tokenHash) {
        ShuntClient client = backend.findClient(tokenHash);
        if (client == null) {
            throw Tokens.createUnknownTokenError();
        }
        return client;
    }

    private void checkRole(Route route, ByteString tokenHash) {
        TokenRole role = route.bodyRole();
        if (role != null && backend.lacksRole(tokenHash, role)) {
            throw new ShuntException(
                    ErrorCode.PERMISSION_DENIED,
                    "the token lacks the role " + role.name().toLowerCase(Locale.ROOT));
        }
    }

    private static void checkParameters(Route route, Map<String, List<String>> parameters) {
        parameters.forEach((name, values) -> {
            if (!route.parameters().contains(name)) {
                throw ShuntException.invalidArgument(
                        "unknown parameter \"" + name + "\", expected one of " + route.parameters());
            }
            if (values.size() > 1) {
                throw ShuntException.invalidArgument("duplicate parameter \"" + name + '"');
            }
        });
    }
}
