package io.shunt.http;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The console's files and the OpenAPI document. They hold no data, so they need no token. */
final class StaticRoutes {
    private static final Map<String, String> SECURITY_HEADERS = Map.of(
            "Content-Security-Policy",
            "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
                    + " base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'",
            "Referrer-Policy",
            "no-referrer");
    private static final Map<String, String> CONTENT_TYPE_BY_EXTENSION = Map.of(
            "html", "text/html; charset=utf-8",
            "css", "text/css; charset=utf-8",
            "js", "text/javascript; charset=utf-8",
            "svg", "image/svg+xml",
            "json", "application/json");
    private static final List<String> FILES = List.of(
            "openapi.json",
            "console/index.html",
            "console/icon.svg",
            "console/console.css",
            "console/main.js",
            "console/api.js",
            "console/dom.js",
            "console/charts.js",
            "console/fleet.js",
            "console/parcels.js",
            "console/audit.js",
            "console/proposals.js",
            "console/rule-format.js",
            "console/recalls.js",
            "console/queries.js",
            "console/rules.js",
            "console/statistics.js",
            "console/warnings.js");

    private StaticRoutes() {}

    static List<Route> createRoutes() {
        return FILES.stream()
                .map(file -> createRoute(file.equals("console/index.html") ? "/" : "/" + file, file))
                .toList();
    }

    private static Route createRoute(String path, String file) {
        try (InputStream content = requireNonNull(StaticRoutes.class.getResourceAsStream(file), file)) {
            String contentType =
                    requireNonNull(CONTENT_TYPE_BY_EXTENSION.get(file.substring(file.lastIndexOf('.') + 1)));
            Reply reply = Reply.ofBytes(contentType, content.readAllBytes())
                    .withHeaders(SECURITY_HEADERS)
                    .withoutHeldBytes();
            return Route.createPublicGet(path, _ -> CompletableFuture.completedFuture(reply));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
