package io.shunt.testkit;

import com.google.protobuf.ByteString;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.wire.Envelope;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * An in-memory network of {@link SimulatedNode}s. By default a packet takes 100 µs, and each connection is reliable and
 * ordered. Every method that injects a fault with a {@link Cancellable} ends it on cancellation.
 */
public final class SimulatedNetwork {
    private final VirtualScheduler scheduler;
    private final RandomGenerator random;
    private final Map<String, SimulatedNode> nodeByAddress = new HashMap<>();
    private final Map<String, Double> cpuLimitByNodeId = new HashMap<>();
    private final List<Interceptor> interceptors = new ArrayList<>();

    private LinkModel linkModel = (_, _, _) -> 100_000;
    private NetworkCosts costs = NetworkCosts.FREE;
    private double lossProbability;
    private double duplicationProbability;
    private double reorderingProbability;
    private long maxReorderingDelayNanos = Duration.ofMillis(10).toNanos();

    public SimulatedNetwork(VirtualScheduler scheduler) {
        this.scheduler = scheduler;
        random = scheduler.splitRandom();
    }

    /** Creates a process, which accepts connections once it is started. To restart a node, crash it and add it again. */
    public SimulatedNode addNode(String nodeId) {
        var node = new SimulatedNode(this, scheduler, nodeId, null);
        node.getLoop().setCpuLimit(cpuLimitByNodeId.getOrDefault(nodeId, 0.0));
        return node;
    }

    /** Limits the running process of {@code nodeId}, and its later ones, to {@code cores}. 0 lifts the limit. */
    public void setCpuLimit(String nodeId, double cores) {
        cpuLimitByNodeId.put(nodeId, cores);
        SimulatedNode node = findNode(nodeId);
        if (node != null) {
            node.getLoop().setCpuLimit(cores);
        }
    }

    /** Creates a process whose connections present the token with {@code tokenHash}. */
    public SimulatedNode addClient(String label, ByteString tokenHash) {
        return new SimulatedNode(this, scheduler, label, tokenHash);
    }

    /** Draws each packet's one-way delay uniformly. */
    public void setDelay(Duration min, Duration max) {
        linkModel = (_, _, generator) -> generator.nextLong(min.toNanos(), max.toNanos() + 1);
    }

    public void setLinkModel(LinkModel linkModel) {
        this.linkModel = linkModel;
    }

    public void setCosts(NetworkCosts costs) {
        this.costs = costs;
    }

    public void setLossProbability(double probability) {
        lossProbability = probability;
    }

    /** Delivers a second copy of a message, within the maximum delay of {@link #setReordering}. */
    public void setDuplicationProbability(double probability) {
        duplicationProbability = probability;
    }

    /** Delays a message by up to {@code maxDelay}, without delaying later ones. */
    public void setReordering(double probability, Duration maxDelay) {
        reorderingProbability = probability;
        maxReorderingDelayNanos = maxDelay.toNanos();
    }

    /** Passes {@code observer} each message that no earlier filter drops or holds, until the result is cancelled. */
    public Cancellable observe(MessageObserver observer) {
        return drop((senderId, receiverId, envelope) -> {
            observer.onSent(senderId, receiverId, envelope);
            return false;
        });
    }

    /** Silently drops the messages that {@code filter} matches. */
    public Cancellable drop(MessageFilter filter) {
        return addInterceptor(new Interceptor(filter, null));
    }

    /** Holds the messages that {@code filter} matches, and delivers them on cancellation. */
    public Cancellable hold(MessageFilter filter) {
        return addInterceptor(new Interceptor(filter, new ArrayList<>()));
    }

    /** Silently drops the messages between the two sides, in both directions. */
    public Cancellable partition(Collection<String> leftIds, Collection<String> rightIds) {
        Set<String> left = Set.copyOf(leftIds);
        Set<String> right = Set.copyOf(rightIds);
        return drop((sender, receiver, _) -> (left.contains(sender) && right.contains(receiver))
                || (right.contains(sender) && left.contains(receiver)));
    }

    /** Silently drops the messages between {@code nodeId} and every other node. */
    public Cancellable isolate(String nodeId) {
        return drop((sender, receiver, _) -> sender.equals(nodeId) != receiver.equals(nodeId));
    }

    private Cancellable addInterceptor(Interceptor interceptor) {
        interceptors.add(interceptor);
        return () -> {
            if (interceptors.remove(interceptor) && interceptor.heldDeliveries != null) {
                interceptor.heldDeliveries.forEach(delivery -> scheduler.schedule(0, delivery));
            }
        };
    }

    void bind(String address, SimulatedNode node) {
        SimulatedNode previous = nodeByAddress.put(address, node);
        if (previous != null && !previous.equals(node) && !previous.getLoop().isStopped()) {
            throw new IllegalStateException("address=" + address + " is in use by a running node");
        }
    }

    @Nullable
    SimulatedNode findNode(String address) {
        return nodeByAddress.get(address);
    }

    NetworkCosts getCosts() {
        return costs;
    }

    long drawDelayNanos(SimulatedNode sender, SimulatedNode receiver) {
        return linkModel.drawDelayNanos(sender, receiver, random);
    }

    /** Applies the faults to one message, and returns whether it travels in its packet as usual. */
    boolean admit(Socket receiver, String senderId, Envelope envelope, long sentNanos) {
        for (int index = 0; index < interceptors.size(); index++) {
            Interceptor interceptor = interceptors.get(index);
            if (interceptor.filter.matches(senderId, receiver.getOwner().getId(), envelope)) {
                if (interceptor.heldDeliveries != null) {
                    interceptor.heldDeliveries.add(() -> receiver.receive(List.of(envelope), sentNanos));
                }
                return false;
            }
        }
        if (drawBoolean(lossProbability)) {
            return false;
        }
        if (drawBoolean(duplicationProbability)) {
            deliverLate(receiver, envelope, sentNanos);
        }
        if (drawBoolean(reorderingProbability)) {
            deliverLate(receiver, envelope, sentNanos);
            return false;
        }
        return true;
    }

    private void deliverLate(Socket receiver, Envelope envelope, long sentNanos) {
        scheduler.scheduleAt(
                sentNanos + random.nextLong(maxReorderingDelayNanos + 1),
                () -> receiver.receive(List.of(envelope), sentNanos));
    }

    private boolean drawBoolean(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    private static final class Interceptor {
        private final MessageFilter filter;
        private final @Nullable List<Runnable> heldDeliveries;

        private Interceptor(MessageFilter filter, @Nullable List<Runnable> heldDeliveries) {
            this.filter = filter;
            this.heldDeliveries = heldDeliveries;
        }
    }
}
