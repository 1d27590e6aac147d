package io.shunt.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AcceptQueueTest {
    private final List<Channel> connections =
            Stream.<Channel>generate(EmbeddedChannel::new).limit(40).toList();
    private final List<Channel> served = new ArrayList<>();
    private final Set<Channel> abandoned = new HashSet<>();
    private long nowNanos;
    private final EmbeddedChannel listener = new EmbeddedChannel(
            new AcceptQueue(abandoned::contains, () -> nowNanos), new ChannelInboundHandlerAdapter() {
                @Override
                public void channelRead(ChannelHandlerContext context, Object message) {
                    served.add((Channel) message);
                }
            });

    @Test
    void servesABurstOverSeveralPollsWithTheNewestFirst() {
        acceptConnections();
        assertThat(served).isEqualTo(connections.reversed().subList(0, 16));

        runPolls();
        assertThat(served).isEqualTo(connections.reversed());
    }

    @Test
    void closesAbandonedConnectionsWithoutServingThem() {
        abandoned.addAll(connections.subList(1, 40));
        acceptConnections();

        assertThat(served).containsExactly(connections.getFirst());
        assertThat(abandoned).noneMatch(Channel::isOpen);
    }

    @Test
    void servesTheOldestFirstAfterOneSecond() {
        acceptConnections();
        served.clear();
        nowNanos += MILLISECONDS.toNanos(1_001);
        runPolls();

        assertThat(served).isEqualTo(connections.subList(0, 24));
    }

    @Test
    void closesWaitingConnectionsWithTheListeningSocket() {
        acceptConnections();
        listener.pipeline().fireChannelInactive();

        assertThat(connections)
                .filteredOn(Channel::isOpen)
                .containsExactlyInAnyOrderElementsOf(served)
                .hasSize(16);
    }

    private void acceptConnections() {
        // An automatic read would run the pending tasks.
        listener.config().setAutoRead(false);
        connections.forEach(listener.pipeline()::fireChannelRead);
        listener.pipeline().fireChannelReadComplete();
    }

    private void runPolls() {
        connections.forEach(_ -> listener.runPendingTasks());
    }
}
