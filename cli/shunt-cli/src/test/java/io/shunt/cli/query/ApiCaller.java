package io.shunt.cli.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import io.shunt.cli.TestCluster;
import io.shunt.protocol.Topology;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Calls the HTTP API, and checks every response and every accepted request against the server's OpenAPI document. */
final class ApiCaller {
    static final JsonMapper JSON = new JsonMapper();
    static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    private static final SchemaRegistry SCHEMAS = SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);
    private static final String JSON_SCHEMA_POINTER = "/content/application~1json/schema";

    record Outcome(int status, JsonNode body, HttpHeaders headers) {
        JsonNode assertSuccess() {
            assertThat(status).as("status with body=%s", body).isEqualTo(200);
            return body;
        }

        /** Returns the message. */
        String assertError(int expectedStatus, String expectedCode) {
            assertThat(status + " " + body.at("/error/code").asString(""))
                    .as("body=%s", body)
                    .isEqualTo(expectedStatus + " " + expectedCode);
            return body.at("/error/message").asString();
        }
    }

    private final Map<String, String> extraHeaders = new HashMap<>();
    private final String baseUrl;
    private final String token;
    private final JsonNode document;

    ApiCaller(String baseUrl, String token) {
        this.baseUrl = baseUrl;
        this.token = token;
        this.document = JSON.readTree(getText("/openapi.json").replace("#/components/schemas/", "#/$defs/"));
        forbidUnlistedFields(document);
    }

    /** The document allows the response fields of later releases, but must list all those of this one. */
    private static void forbidUnlistedFields(JsonNode node) {
        node.forEach(ApiCaller::forbidUnlistedFields);
        if (node instanceof ObjectNode schema
                && schema.has("type")
                && schema.has("properties")
                && !schema.has("additionalProperties")) {
            schema.put("additionalProperties", false);
        }
    }

    /** Returns a caller of that coordinator, whose token has every role. */
    static ApiCaller create(TestCluster cluster, String coordinatorId) throws IOException {
        return new ApiCaller(
                getBaseUrl(cluster, coordinatorId), cluster.getDirectory().readToken());
    }

    static String getBaseUrl(TestCluster cluster, String coordinatorId) {
        return new Topology(cluster.getDirectory().getConfig().toClusterState())
                .findMember(coordinatorId)
                .getHttpUrl();
    }

    ApiCaller withToken(String otherToken) {
        return new ApiCaller(baseUrl, otherToken);
    }

    String getText(String target) {
        HttpResponse<String> response = send("GET", target, null);
        assertThat(response.statusCode())
                .as("status of %s with body=%s", target, response.body())
                .isEqualTo(200);
        return response.body();
    }

    Outcome get(String target) {
        return call("GET", target, null);
    }

    /** Adds a header to every later request. */
    ApiCaller setHeader(String name, String value) {
        extraHeaders.put(name, value);
        return this;
    }

    Outcome post(String path, String body) {
        return call("POST", path, body);
    }

    /** Posts a body that is no JSON. */
    Outcome postBytes(String target, byte[] body) {
        HttpRequest request = HttpRequest.newBuilder(URI.create(baseUrl + target))
                .header("Authorization", "Bearer " + token)
                .POST(BodyPublishers.ofByteArray(body))
                .build();
        HttpResponse<String> response =
                HTTP.sendAsync(request, BodyHandlers.ofString()).join();
        JsonNode responseBody = JSON.readTree(response.body());
        assertMatchesSchema(
                responseBody,
                response.statusCode() == 200
                        ? document.get("paths").get(target.split("\\?", -1)[0]).at("/post/responses/200")
                        : document.at("/components/responses/Error"));
        return new Outcome(response.statusCode(), responseBody, response.headers());
    }

    Outcome delete(String path) {
        return call("DELETE", path, null);
    }

    private Outcome call(String method, String target, String requestBody) {
        HttpResponse<String> response = send(method, target, requestBody);
        JsonNode operation = document.get("paths")
                .get(target.split("\\?", -1)[0]
                        .replaceFirst("^/v1/parcels/.*", "/v1/parcels/{parcel}")
                        .replaceFirst("/proposals/[^/]+", "/proposals/{proposal_id}")
                        .replaceFirst("^/v1/recalls/.*", "/v1/recalls/{recall_id}"))
                .get(method.toLowerCase(Locale.ROOT));
        JsonNode body = JSON.readTree(response.body());
        if (response.statusCode() != 200) {
            assertMatchesSchema(body, document.at("/components/responses/Error"));
        } else {
            assertMatchesSchema(body, operation.at("/responses/200"));
            if (requestBody != null && !requestBody.isEmpty()) {
                assertMatchesSchema(JSON.readTree(requestBody), operation.get("requestBody"));
            }
        }
        if (response.statusCode() == 429 || response.statusCode() == 503) {
            assertThat(response.headers().firstValue("Retry-After")).isPresent();
        }
        return new Outcome(response.statusCode(), body, response.headers());
    }

    private HttpResponse<String> send(String method, String target, String body) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(baseUrl + target))
                .timeout(Duration.ofMinutes(2))
                .header("Authorization", "Bearer " + token);
        extraHeaders.forEach(request::header);
        request.method(method, body == null ? BodyPublishers.noBody() : BodyPublishers.ofString(body));
        return HTTP.sendAsync(request.build(), BodyHandlers.ofString()).join();
    }

    private void assertMatchesSchema(JsonNode value, JsonNode message) {
        ObjectNode schema = (ObjectNode) message.at(JSON_SCHEMA_POINTER).deepCopy();
        schema.set("$defs", document.at("/components/schemas"));
        assertThat(SCHEMAS.getSchema(schema).validate(value)).isEmpty();
    }
}
