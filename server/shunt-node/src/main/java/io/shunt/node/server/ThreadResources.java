package io.shunt.node.server;

import io.shunt.node.NodeResources;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.transport.BackgroundThread;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Resources that run on real threads. Closing it closes what was registered, in reverse order. */
abstract class ThreadResources implements NodeResources, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ThreadResources.class);

    protected final EventLoop loop;
    private final Deque<AutoCloseable> closeables = new ConcurrentLinkedDeque<>();

    ThreadResources(EventLoop loop) {
        this.loop = loop;
    }

    <T extends AutoCloseable> T register(T closeable) {
        closeables.push(closeable);
        return closeable;
    }

    @Override
    public long getMaxHeapBytes() {
        return Runtime.getRuntime().maxMemory();
    }

    @Override
    public int getProcessorCount() {
        return Runtime.getRuntime().availableProcessors();
    }

    @Override
    public BackgroundExecutor createExecutor(String name) {
        return register(new BackgroundThread(name, loop));
    }

    @Override
    public void close() {
        for (AutoCloseable closeable = closeables.poll(); closeable != null; closeable = closeables.poll()) {
            try {
                closeable.close();
            } catch (Exception e) {
                LOG.warn("Cannot close {}", closeable, e);
            }
        }
    }
}
