package io.shunt.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.node.config.Address;
import io.shunt.node.config.ClusterSpec;
import io.shunt.node.config.MemberConfig;
import io.shunt.node.config.TokenConfig;
import io.shunt.protocol.wire.NodeRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterDirectoryTest {
    @TempDir
    private Path root;

    @ParameterizedTest
    @ValueSource(strings = {"putMember", "removeMember", "removeToken", "replaceToken"})
    void keepsTheEditsOfAConcurrentCommand(String operation) throws IOException {
        ClusterDirectory first =
                ClusterDirectory.create(root, new ClusterSpec().setNodeCounts(1, 2, 0, 1, 1), _ -> "127.0.0.1", 7_000);
        ClusterDirectory second = ClusterDirectory.open(root);
        first.putMember(createWorker(2));
        first.removeToken("admin");

        switch (operation) {
            case "putMember" -> second.putMember(createWorker(3));
            case "removeMember" -> second.removeMember("rule-0");
            case "removeToken" -> second.removeToken("admin");
            default -> second.replaceToken("new-token");
        }

        ClusterDirectory reopened = ClusterDirectory.open(root);
        assertThat(reopened.getNodeIds()).contains("rule-2");
        assertThat(reopened.getConfig().localTokens())
                .extracting(TokenConfig::name)
                .containsExactly(operation.equals("replaceToken") ? "admin" : "recovery");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void createsATokenOnlyBeforeTheFirstStart(boolean hasStarted) throws IOException {
        ClusterDirectory created = ClusterDirectory.create(root, new ClusterSpec(), _ -> "127.0.0.1", 7_000);
        String earlierToken = created.readToken();
        Path path = created.getClusterFile().path();
        Files.writeString(path, Files.readString(path).replace("local_tokens:", "tokens:"));
        if (hasStarted) {
            Files.createDirectories(created.getDataDirectory("catalog-0"));
        }

        ClusterDirectory.open(root).createFirstToken();

        assertThat(created.readToken().equals(earlierToken)).isEqualTo(hasStarted);
        assertThat(ClusterDirectory.open(root).getConfig().localTokens())
                .isEqualTo(hasStarted ? List.of() : List.of(TokenConfig.createAdmin(created.readToken())));
    }

    private static MemberConfig createWorker(int index) {
        return MemberConfig.create(
                "rule-" + index, NodeRole.RULE, 0, null, () -> new Address("127.0.0.1", 8_000 + index));
    }
}
