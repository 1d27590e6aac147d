package io.shunt.node.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.shunt.api.Conditions;
import io.shunt.protocol.ClusterSetting;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.SettingValue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.exc.ValueInstantiationException;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;
import tools.jackson.dataformat.yaml.YAMLParser;
import tools.jackson.dataformat.yaml.YAMLWriteFeature;

/** A cluster file in YAML. Its secrets are in the directory {@code secrets} beside it. */
public record ClusterFile(Path path, ClusterConfig config) {
    private static final YAMLMapper MAPPER = YAMLMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
            .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE, EnumFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
            .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .disable(YAMLWriteFeature.WRITE_DOC_START_MARKER)
            .withConfigOverride(
                    List.class, list -> list.setNullHandling(JsonSetter.Value.construct(Nulls.AS_EMPTY, Nulls.FAIL)))
            .withConfigOverride(
                    Map.class, map -> map.setNullHandling(JsonSetter.Value.construct(Nulls.AS_EMPTY, Nulls.FAIL)))
            .changeDefaultPropertyInclusion(inclusion -> inclusion.withValueInclusion(JsonInclude.Include.NON_EMPTY))
            .build();

    /** Reads and validates a file. The message of the exception names the field that is wrong. */
    public static ClusterFile read(Path path) throws IOException {
        try {
            ObjectNode document = readDocument(path, path.toString());
            // Up to 0.3.0, each first start granted them, even if they had been revoked.
            document.remove("tokens");
            addDefaults(document);
            TuningMigration.migrateDocument(document);
            return new ClusterFile(path.toAbsolutePath(), MAPPER.treeToValue(document, ClusterConfig.class));
        } catch (JacksonException e) {
            throw new IOException(path + ": " + describeError(e), e);
        }
    }

    /** Reads {@code scorers} from a YAML file, such as a cluster file, and ignores its other fields. Errors begin with {@code displayName}. */
    public static List<ScorerConfig> readScorers(Path path, String displayName) throws IOException {
        try {
            ObjectNode document = readDocument(path, displayName);
            return MAPPER.treeToValue(document.retain("scorers"), ScorerList.class)
                    .scorers();
        } catch (JacksonException e) {
            throw new IOException(displayName + ": " + describeError(e), e);
        }
    }

    /** The parser would replace an alias by its anchor's name, which passes for any string. */
    private static ObjectNode readDocument(Path path, String displayName) throws IOException {
        String text = Files.readString(path);
        try (var parser = (YAMLParser) MAPPER.createParser(text)) {
            while (parser.nextToken() != null) {
                if (parser.isCurrentAlias()) {
                    throw new IOException(
                            "%s: line %d has the YAML alias *%s, which is not supported; write its value out"
                                    .formatted(
                                            displayName,
                                            parser.currentTokenLocation().getLineNr(),
                                            parser.getString()));
                }
            }
        }
        if (!(MAPPER.readTree(text) instanceof ObjectNode document)) {
            throw new IOException(displayName + ": expected a YAML mapping");
        }
        return document;
    }

    record ScorerList(List<ScorerConfig> scorers) {
        ScorerList {
            ScorerConfig.validateList(scorers);
        }
    }

    private static void addDefaults(ObjectNode document) {

        ObjectNode defaults = document.objectNode()
                .put("format", 0)
                .put("tls", false)
                .put("retention_s", ClusterConfig.DEFAULT_RETENTION.toSeconds())
                .put("repair_after_s", ClusterSetting.DEFAULT_REPAIR_AFTER.toSeconds())
                .put("decision_log_mib", ClusterConfig.DEFAULT_DECISION_LOG_MIB)
                .put("reuse_cache_mib", ClusterConfig.DEFAULT_REUSE_CACHE_MIB)
                .put("join_cost_us", 0)
                .put("policy", ClusterConfig.DEFAULT_POLICY);

        defaults.putArray("scorers")
                .addObject()
                .put("name", Conditions.DEFAULT_SCORER)
                .put("stand_in_cost_us", 0);
        for (Map.Entry<String, JsonNode> field : defaults.properties()) {
            if (!document.hasNonNull(field.getKey())) {
                document.set(field.getKey(), field.getValue());
            }
        }
    }

    private static String describeError(JacksonException error) {
        String field = error.getPath().stream()
                .map(step ->
                        step.getPropertyName() == null ? "[" + step.getIndex() + "]" : "." + step.getPropertyName())
                .collect(Collectors.joining());
        String cause = error.getOriginalMessage();
        if (error instanceof UnrecognizedPropertyException unknown) {
            cause = "unknown field, expected one of " + unknown.getKnownPropertyIds();
        } else if (error instanceof ValueInstantiationException && error.getCause() != null) {
            cause = error.getCause().getMessage();
        }
        return field.isEmpty() ? String.valueOf(cause) : field.substring(1) + ": " + cause;
    }

    /** Reads what {@link #formatYaml} wrote. */
    public static <T> T parseYaml(String yaml, Class<T> type) {
        return MAPPER.readValue(yaml, type);
    }

    /** Formats a {@link ClusterConfig}, or a map of some of its fields. */
    public static String formatYaml(Object value) {
        return MAPPER.writeValueAsString(value);
    }

    /** Holds the cluster secret, the first token and the certificates. */
    public Path getSecretsDirectory() {
        return path.resolveSibling("secrets");
    }

    /** The secret with which nodes authenticate each other. */
    public Path getClusterSecretFile() {
        return getSecretsDirectory().resolve("cluster.secret");
    }

    /** The token with every role, which initialization creates. No node needs it. */
    public Path getAdminTokenFile() {
        return getSecretsDirectory().resolve("admin.token");
    }

    /** Refuses a {@linkplain ClusterSetting setting} with a value that the catalog has never had. That is an edit, which would have no effect. */
    public void checkSettings(ClusterState catalogState) throws IOException {
        ClusterState fileState = config.toClusterState();
        for (ClusterSetting setting : ClusterSetting.values()) {
            SettingValue value = setting.encodeValue(fileState);
            if (!setting.governsApproval()
                    && !value.equals(setting.encodeValue(catalogState))
                    && !catalogState.getPreviousSettingsList().contains(value)) {
                throw new IOException(
                        "%1$s has %2$s=%3$s, but the cluster has %2$s=%4$s. The file sets it only for the first start; undo the edit, and run: shunt cluster set %2$s=%3$s"
                                .formatted(
                                        path, setting.getKey(), value.getValue(), setting.formatValue(catalogState)));
            }
        }
    }
}
