package io.shunt.launcher;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.shunt.node.config.MemberConfig;
import io.shunt.protocol.file.DurableFiles;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** The content of {@code processes.json}: a token with every role, and the latest process of each launched node. */
public record ProcessFile(String token, List<Entry> processes) {
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(SerializationFeature.INDENT_OUTPUT)
            // The file of 0.3.0 has no zones.
            .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
            .build();

    /**
     * One process, which may have ended.
     *
     * @param http a coordinator's URL of the HTTP API
     * @param client a coordinator's {@code host:port} for the Java client
     */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record Entry(
            String id,
            String role,
            int rack,
            int zone,
            long pid,
            String dataDirectory,
            @Nullable String http,
            @Nullable String client) {
        static Entry create(Member member, long pid, Path dataDirectory) {
            boolean isCoordinator = member.getRole() == NodeRole.COORDINATOR;
            return new Entry(
                    member.getId(),
                    MemberConfig.formatRole(member.getRole()),
                    member.getRack(),
                    member.getZone(),
                    pid,
                    dataDirectory.toString(),
                    isCoordinator ? member.getHttpUrl() : null,
                    isCoordinator ? member.getClientAddress() : null);
        }
    }

    public static ProcessFile read(Path file) throws IOException {
        try {
            return MAPPER.readValue(Files.readString(file), ProcessFile.class);
        } catch (JacksonException e) {
            throw new IOException(file + ": " + e.getOriginalMessage(), e);
        }
    }

    void write(Path file) throws IOException {
        DurableFiles.replace(file, MAPPER.writeValueAsString(this) + "\n");
    }
}
