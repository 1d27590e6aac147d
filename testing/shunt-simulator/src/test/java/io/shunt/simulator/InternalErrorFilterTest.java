package io.shunt.simulator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.query.execution.QueryExecution;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class InternalErrorFilterTest {
    @Test
    void throwsForAnExceptionThatTheQueryEngineLogs() {
        InternalErrorFilter.installFilter();
        var exception = new IllegalStateException("injected");

        assertThatThrownBy(() -> LoggerFactory.getLogger(QueryExecution.class).error("A query failed", exception))
                .isInstanceOf(AssertionError.class)
                .hasCause(exception);
    }
}
