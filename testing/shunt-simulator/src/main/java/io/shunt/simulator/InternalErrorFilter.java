package io.shunt.simulator;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import io.shunt.query.execution.QueryExecution;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;

/**
 * Throws {@link AssertionError} when the query engine logs an unexpected exception, at any log level. No response shows
 * one if its query has ended, or if its pipeline was shared and the screens ran again alone.
 */
final class InternalErrorFilter extends TurboFilter {
    private static final InternalErrorFilter INSTANCE = new InternalErrorFilter();

    private InternalErrorFilter() {}

    /** Applies the filter to the whole process. A second call has no effect. */
    @SuppressWarnings("LockOnNonEnclosingClassLiteral")
    static void installFilter() {
        // SLF4J holds this lock while it initializes, and returns a substitute factory to other threads meanwhile.
        synchronized (LoggerFactory.class) {
            LoggerContext context = (LoggerContext) LoggerFactory.getILoggerFactory();
            context.getTurboFilterList().addIfAbsent(INSTANCE);
        }
    }

    @Override
    public FilterReply decide(
            @Nullable Marker marker,
            Logger logger,
            Level level,
            @Nullable String format,
            Object @Nullable [] parameters,
            @Nullable Throwable exception) {
        if (exception != null && logger.getName().equals(QueryExecution.class.getName())) {
            throw new AssertionError("the query engine caught " + exception, exception);
        }
        return FilterReply.NEUTRAL;
    }
}
