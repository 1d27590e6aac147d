package io.shunt.flink;

import java.util.ArrayList;
import java.util.List;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.functions.RichMapFunction;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.connector.sink2.SinkWriter;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.configuration.RestOptions;
import org.apache.flink.connector.base.source.reader.synchronization.FutureCompletingBlockingQueue;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.co.BroadcastProcessFunction;
import org.apache.flink.util.Collector;
import org.jspecify.annotations.Nullable;

/** The job's graph. It takes no checkpoints: clients repeat lost screens, and a restarted task replays the rule log. */
final class ScreenJob {
    private static final int RULE_QUEUE_CAPACITY = 16;

    private ScreenJob() {}

    static void submit(Configuration configuration, int slotCount) throws Exception {
        var environment = StreamExecutionEnvironment.createRemoteEnvironment(
                configuration.get(RestOptions.ADDRESS), configuration.get(RestOptions.PORT), configuration);
        environment.setParallelism(slotCount);
        DataStream<Screen> scored = environment
                .fromSource(
                        new QueueSource<>(
                                () -> TaskResources.getInstance().server().openReader()),
                        WatermarkStrategy.noWatermarks(),
                        "screens",
                        TypeInformation.of(Screen.class))
                .map(screen -> TaskResources.getInstance().stages().scoreScreen(screen));
        JobLayout layout = JobLayout.fromEnvironment();
        DataStream<Screen> joined = switch (layout) {
            case DEFAULT -> addBroadcastJoin(scored);
            case REBALANCED -> addBroadcastJoin(scored.rebalance());
            case CHAINED -> scored.map(new ChainedJoin());
        };
        joined.sinkTo(_ -> new ResponseWriter());
        environment.executeAsync(layout.name());
    }

    private static DataStream<Screen> addBroadcastJoin(DataStream<Screen> scored) {
        DataStream<RuleLog.Entry> entries = scored.getExecutionEnvironment()
                .fromSource(
                        new QueueSource<>(ScreenJob::subscribeToRules),
                        WatermarkStrategy.noWatermarks(),
                        "rules",
                        TypeInformation.of(RuleLog.Entry.class))
                .setParallelism(1);
        return scored.connect(entries.broadcast(new MapStateDescriptor<>("rules", Types.LONG, Types.LONG)))
                .process(new BroadcastJoin());
    }

    private static QueueSource.Subscription<RuleLog.Entry> subscribeToRules() {
        var queue = new FutureCompletingBlockingQueue<RuleLog.Entry>(RULE_QUEUE_CAPACITY);
        Thread thread = TaskResources.getInstance().ruleLog().subscribe(entry -> queue.put(0, entry));
        return new QueueSource.Subscription<>(queue, thread::interrupt);
    }

    /** Keeps the rules in the matcher's index only, because no checkpoint would read a copy in broadcast state. */
    private static final class BroadcastJoin extends BroadcastProcessFunction<Screen, RuleLog.Entry, Screen> {
        private static final long serialVersionUID = 1;

        @Override
        public void processElement(Screen screen, ReadOnlyContext context, Collector<Screen> output) {
            output.collect(TaskResources.getInstance().stages().joinScreen(screen));
        }

        @Override
        public void processBroadcastElement(RuleLog.Entry entry, Context context, Collector<Screen> output) {
            TaskResources.getInstance().stages().applyEntry(entry);
        }
    }

    /** Indexes rules on a thread of its own. Without a second input, each slot is one chain and one failover region. */
    private static final class ChainedJoin extends RichMapFunction<Screen, Screen> {
        private static final long serialVersionUID = 1;

        private transient @Nullable Thread subscription;

        @Override
        public void open(OpenContext context) {
            TaskResources resources = TaskResources.getInstance();
            subscription = resources.ruleLog().subscribe(resources.stages()::applyEntry);
        }

        @Override
        public Screen map(Screen screen) {
            return TaskResources.getInstance().stages().joinScreen(screen);
        }

        @Override
        public void close() {
            if (subscription != null) {
                subscription.interrupt();
            }
        }
    }

    /** Gathers the responses to consecutive screens of one client, which usually arrived in one packet. */
    private static final class ResponseWriter implements SinkWriter<Screen> {
        private static final int MAX_BATCH_SIZE = 16;

        private final ScreenServer server = TaskResources.getInstance().server();
        /** Only the single chain of a task manager is certain to answer the next queued screen. */
        private final boolean mayBatch = JobLayout.fromEnvironment() == JobLayout.CHAINED
                && TaskResources.getInstance().slotCount() == 1;

        private List<Screen> responses = new ArrayList<>();

        @Override
        public void write(Screen screen, SinkWriter.Context context) {
            responses.add(screen);
            if (!mayBatch || responses.size() == MAX_BATCH_SIZE || !server.hasNextScreenOf(screen.clientId())) {
                server.sendResponses(responses);
                responses = new ArrayList<>();
            }
        }

        @Override
        public void flush(boolean isEndOfInput) {}

        @Override
        public void close() {}
    }
}
