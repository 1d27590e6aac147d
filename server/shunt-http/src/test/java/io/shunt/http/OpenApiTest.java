package io.shunt.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Checks the document's operations against the routes. The contract's integration test checks its schemas. */
class OpenApiTest {
    @Test
    void documentsExactlyTheRoutesWithTheirParametersAndSecurity() {
        JsonNode document = new JsonMapper().readTree(HttpServer.class.getResourceAsStream("openapi.json"));
        List<String> documented = new ArrayList<>();
        document.get("paths")
                .forEachEntry((path, operations) ->
                        operations.forEachEntry((method, operation) -> documented.add(describeRoute(
                                method.toUpperCase(Locale.ROOT),
                                path,
                                !operation.has("security"),
                                operation
                                        .path("parameters")
                                        .valueStream()
                                        .map(parameter -> parameter.has("$ref")
                                                ? document.at(parameter
                                                        .get("$ref")
                                                        .asString()
                                                        .substring(1))
                                                : parameter)
                                        .filter(parameter ->
                                                parameter.get("in").asString().equals("query"))
                                        .map(parameter -> parameter.get("name").asString())
                                        .toList()))));
        List<String> staticPaths =
                StaticRoutes.createRoutes().stream().map(Route::path).toList();

        assertThat(Router.createRoutes(null).stream()
                        .filter(route -> !staticPaths.contains(route.path()))
                        .map(route -> describeRoute(
                                route.method().name(), route.path(), route.needsToken(), route.parameters())))
                .containsExactlyInAnyOrderElementsOf(documented);
    }

    private static String describeRoute(String method, String path, boolean needsToken, List<String> parameters) {
        return "%s %s needsToken=%s parameters=%s".formatted(method, path, needsToken, parameters);
    }
}
