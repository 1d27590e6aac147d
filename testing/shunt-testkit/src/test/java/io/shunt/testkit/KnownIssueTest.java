package io.shunt.testkit;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class KnownIssueTest {
    @Test
    void acceptsTheExpectedFailure() {
        assertThatCode(() -> KnownIssue.expectFailure("row count", () -> fail("wrong row count: 1")))
                .doesNotThrowAnyException();
    }

    @Test
    void failsOnceTheCheckPasses() {
        assertThatThrownBy(() -> KnownIssue.expectFailure("row count", () -> {}))
                .hasMessageContaining("no longer fails");
    }

    @Test
    void failsForAnotherAssertion() {
        assertThatThrownBy(() -> KnownIssue.expectFailure("row count", () -> fail("wrong version")))
                .hasRootCauseMessage("wrong version");
    }

    @Test
    void failsForAnException() {
        assertThatThrownBy(() -> KnownIssue.expectFailure("row count", () -> {
                    throw new IOException("row count");
                }))
                .hasCauseInstanceOf(IOException.class);
    }
}
