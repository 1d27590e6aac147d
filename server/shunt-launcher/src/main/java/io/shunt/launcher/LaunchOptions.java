package io.shunt.launcher;

import io.shunt.node.config.MemberConfig;
import io.shunt.node.server.NodeMain;
import java.util.List;
import java.util.function.Function;

/**
 * How a {@link LocalCluster} starts its nodes.
 *
 * @param detached whether the nodes outlive this process; otherwise they end with it, however it ends
 * @param faultsEnabled whether the nodes obey {@link FaultControl}
 * @param commandPrefix returns the words to put before a node's command; they must exec it, so that the pid is the JVM's
 */
public record LaunchOptions(
        boolean detached,
        boolean faultsEnabled,
        Class<?> mainClass,
        Function<MemberConfig, List<String>> commandPrefix) {
    public static final LaunchOptions DETACHED = new LaunchOptions(true, false, NodeMain.class, _ -> List.of());
    public static final LaunchOptions ATTACHED_WITH_FAULTS =
            new LaunchOptions(false, true, NodeMain.class, _ -> List.of());
}
