package io.shunt.node.server;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.JsonEncoder;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.Appender;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.OutputStreamAppender;
import ch.qos.logback.core.rolling.FixedWindowRollingPolicy;
import ch.qos.logback.core.rolling.RollingFileAppender;
import ch.qos.logback.core.rolling.SizeBasedTriggeringPolicy;
import ch.qos.logback.core.spi.ContextAware;
import ch.qos.logback.core.spi.ContextAwareBase;
import ch.qos.logback.core.spi.FilterReply;
import ch.qos.logback.core.spi.LifeCycle;
import ch.qos.logback.core.util.FileSize;
import java.io.Closeable;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;

/**
 * Configures Logback in code, which starts faster than its XML. A command prints warnings to standard error. A node
 * logs JSON Lines through a bounded queue, so that a slow disk cannot block its event loop.
 */
public final class LogConfigurator extends ContextAwareBase implements Configurator {
    private static final String BASE_PACKAGE = "io.shunt";
    private static final String MAX_FILE_SIZE = "20MB";
    private static final int MAX_ROTATED_FILE_COUNT = 5;
    private static final int QUEUE_CAPACITY = 1_024;

    @Override
    public ExecutionStatus configure(LoggerContext context) {
        var encoder = new PatternLayoutEncoder();
        encoder.setPattern("%level %logger{0}: %msg%n");
        var appender = new ConsoleAppender<ILoggingEvent>();
        appender.setTarget("System.err");
        appender.setEncoder(start(context, encoder));
        install(context, start(context, appender), Level.WARN);
        return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
    }

    /** Sends the log of a node to a rotated file, or to standard output if {@code logFile} is null. */
    public static void configureNode(String nodeId, @Nullable Path logFile) {
        var context = (LoggerContext) LoggerFactory.getILoggerFactory();
        context.setName(nodeId);
        var encoder = new JsonEncoder();
        encoder.setWithSequenceNumber(false);
        encoder.setWithNanoseconds(false);
        encoder.setWithMDC(false);
        encoder.setWithMessage(false);
        encoder.setWithArguments(false);
        encoder.setWithFormattedMessage(true);
        OutputStreamAppender<ILoggingEvent> output =
                logFile == null ? new ConsoleAppender<>() : createFileAppender(context, logFile);
        output.setEncoder(start(context, encoder));
        var queue = new AsyncAppender();
        queue.setQueueSize(QUEUE_CAPACITY);
        queue.setNeverBlock(true);
        queue.setContext(context);
        queue.addAppender(start(context, output));
        install(context, start(context, queue), Level.INFO);
    }

    /** Logs only the errors of this thread, and of the threads that it starts, until the returned object is closed. */
    public static Closeable muteLog() {
        var isMuted = new InheritableThreadLocal<Boolean>();
        isMuted.set(true);
        var filter = new TurboFilter() {
            @Override
            public FilterReply decide(
                    Marker marker, Logger logger, Level level, String format, Object[] arguments, Throwable failure) {
                return isMuted.get() == null || level.isGreaterOrEqual(Level.ERROR)
                        ? FilterReply.NEUTRAL
                        : FilterReply.DENY;
            }
        };
        var context = (LoggerContext) LoggerFactory.getILoggerFactory();
        context.addTurboFilter(start(context, filter));
        return () -> context.getTurboFilterList().remove(filter);
    }

    private static Level getLevel(Level defaultLevel) {
        return Level.toLevel(System.getenv("SHUNT_LOG_LEVEL"), defaultLevel);
    }

    /** Writes out the queued events. */
    static void flush() {
        ((LoggerContext) LoggerFactory.getILoggerFactory()).stop();
    }

    private static RollingFileAppender<ILoggingEvent> createFileAppender(LoggerContext context, Path logFile) {
        var appender = new RollingFileAppender<ILoggingEvent>();
        appender.setContext(context);
        appender.setFile(logFile.toString());
        var rolling = new FixedWindowRollingPolicy();
        rolling.setParent(appender);
        rolling.setFileNamePattern(logFile + ".%i");
        rolling.setMaxIndex(MAX_ROTATED_FILE_COUNT);
        appender.setRollingPolicy(start(context, rolling));
        var trigger = new SizeBasedTriggeringPolicy<ILoggingEvent>();
        trigger.setMaxFileSize(FileSize.valueOf(MAX_FILE_SIZE));
        appender.setTriggeringPolicy(start(context, trigger));
        return appender;
    }

    private static void install(LoggerContext context, Appender<ILoggingEvent> appender, Level defaultLevel) {
        Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
        root.detachAndStopAllAppenders();
        root.addAppender(appender);
        root.setLevel(Level.WARN);
        // It would log a stack trace twice a second for as long as a follower is down.
        context.getLogger("org.apache.ratis.server.leader.LogAppender").setLevel(Level.ERROR);
        context.getLogger(BASE_PACKAGE).setLevel(getLevel(defaultLevel));
    }

    private static <T extends ContextAware & LifeCycle> T start(LoggerContext context, T part) {
        part.setContext(context);
        part.start();
        return part;
    }
}
