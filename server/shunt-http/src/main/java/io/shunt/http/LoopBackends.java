package io.shunt.http;

import com.google.protobuf.ByteString;
import io.shunt.client.ShuntClient;
import io.shunt.protocol.metrics.OutcomeRecorder;
import io.shunt.protocol.wire.TokenRole;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** The backends of a coordinator's event loops. Each thread of the server uses one of them. */
public final class LoopBackends implements Backend {
    private final List<Backend> backends;
    private final ThreadLocal<Backend> threadBackend;

    public LoopBackends(List<Backend> backends) {
        this.backends = List.copyOf(backends);
        var threadCount = new AtomicInteger();
        threadBackend =
                ThreadLocal.withInitial(() -> this.backends.get(threadCount.getAndIncrement() % this.backends.size()));
    }

    @Override
    public int getLoopCount() {
        return backends.size();
    }

    @Override
    public @Nullable ShuntClient findClient(ByteString tokenHash) {
        return threadBackend.get().findClient(tokenHash);
    }

    @Override
    public boolean lacksRole(ByteString tokenHash, TokenRole role) {
        return threadBackend.get().lacksRole(tokenHash, role);
    }

    @Override
    public CompletableFuture<Optional<String>> findHomeUrl(String station) {
        return threadBackend.get().findHomeUrl(station);
    }

    @Override
    public Executor getExecutor() {
        return task -> threadBackend.get().getExecutor().execute(task);
    }

    @Override
    public OutcomeRecorder getOutcomeRecorder() {
        return backends.getFirst().getOutcomeRecorder();
    }

    @Override
    public CompletableFuture<Boolean> confirmMajority() {
        return threadBackend.get().confirmMajority();
    }

    @Override
    public CompletableFuture<Optional<String>> checkReadiness() {
        return backends.stream()
                .map(Backend::checkReadiness)
                .reduce((left, right) -> left.thenCombine(right, (first, second) -> first.or(() -> second)))
                .orElseThrow();
    }
}
