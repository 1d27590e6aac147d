package io.shunt.cli.upgrade;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.shunt.api.QueryResult;
import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
import io.shunt.api.Scan;
import io.shunt.api.ScreenRequest;
import io.shunt.api.SweepRequest;
import io.shunt.cli.TestCluster;
import io.shunt.client.ScreenResult;
import io.shunt.client.ShuntClient;
import io.shunt.launcher.ClusterDirectory;
import io.shunt.workload.load.Caller;
import java.io.IOException;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** The previous release's {@code ShuntClient}. Its records and this release's are converted by their components' names. */
final class PreviousClient implements Caller, AutoCloseable {
    private static final JsonMapper REQUEST_MAPPER = new JsonMapper();

    /** A result lacks the components that this release has added. */
    private static final JsonMapper RESULT_MAPPER = JsonMapper.builder()
            .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
            .withConfigOverride(
                    List.class, list -> list.setNullHandling(JsonSetter.Value.forValueNulls(Nulls.AS_EMPTY)))
            .build();

    private final ClassLoader loader;
    private final Object client;

    PreviousClient(PreviousRelease release, ClusterDirectory directory) throws IOException {
        loader = release.createClassLoader();
        client = invoke(loadClass(ShuntClient.class), "connect", directory.getSeedAddresses(), directory.readToken());
    }

    @Override
    public CompletableFuture<ScreenResult> screen(ScreenRequest request, long startNanos) {
        return call("screen", convertRequest(request))
                .thenApply(screened -> new ScreenResult(
                        RESULT_MAPPER.convertValue(invoke(screened, "result"), QueryResult.class),
                        (Boolean) invoke(screened, "stored"),
                        ((CompletableFuture<?>) invoke(screened, "storeOutcome")).thenRun(() -> {})));
    }

    @Override
    public CompletableFuture<QueryResult> sweep(SweepRequest request, long startNanos) {
        return call("sweep", convertRequest(request))
                .thenApply(result -> RESULT_MAPPER.convertValue(result, QueryResult.class));
    }

    @Override
    public CompletableFuture<Void> store(List<Scan> scans, Duration timeout) {
        return call("store", scans.stream().map(this::convertRequest).toList(), timeout)
                .thenRun(() -> {});
    }

    /** Returns the acknowledged version. */
    long publishRules(List<Rule> rules) {
        Object change = invoke(
                loadClass(RuleChange.class),
                "of",
                rules.stream().map(this::convertRequest).toList(),
                List.of());
        return (Long) call("changeRules", change, TestCluster.TIMEOUT).join();
    }

    private Object convertRequest(Record request) {
        return REQUEST_MAPPER.convertValue(request, loadClass(request.getClass()));
    }

    private Class<?> loadClass(Class<?> currentClass) {
        try {
            return loader.loadClass(currentClass.getName());
        } catch (ClassNotFoundException e) {
            throw new LinkageError("the previous release lacks " + currentClass, e);
        }
    }

    private CompletableFuture<?> call(String methodName, Object... arguments) {
        return (CompletableFuture<?>) invoke(client, methodName, arguments);
    }

    /** Calls a method of {@code target}, or a static one if {@code target} is a class. */
    private static Object invoke(Object target, String methodName, Object... arguments) {
        Method method = Stream.of((target instanceof Class<?> type ? type : target.getClass()).getMethods())
                .filter(candidate ->
                        candidate.getName().equals(methodName) && candidate.getParameterCount() == arguments.length)
                .findFirst()
                .orElseThrow();
        try {
            return method.invoke(target, arguments);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot call " + method, e);
        }
    }

    @Override
    public void close() {
        invoke(client, "close");
    }
}
