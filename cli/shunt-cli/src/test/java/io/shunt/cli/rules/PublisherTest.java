package io.shunt.cli.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.Rule;
import io.shunt.api.RuleSet;
import io.shunt.api.ShuntException;
import io.shunt.protocol.wire.ChangeRules;
import io.shunt.rules.RuleDiff;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class PublisherTest {
    private static final String TATWEEL = "\u0640";

    @Test
    void refusesAFillerItemInTheDryRunOfAnImport() {
        assertThatThrownBy(() -> previewKeyword(TATWEEL, /* isRollback= */ false))
                .isInstanceOf(ShuntException.class)
                .hasMessageContaining("has no letter or digit");
    }

    @Test
    void acceptsAFillerItemInTheDryRunOfARollback() {
        assertThat(previewKeyword(TATWEEL, /* isRollback= */ true)).contains("1 added", "nothing was published");
    }

    private static String previewKeyword(String keyword, boolean isRollback) {
        var rule = new Rule(
                "ban", Action.BLOCK, "", Conditions.builder().keyword(keyword).build());
        var output = new StringWriter();
        // A dry run before the first version sends no request.
        CommandLine.populateCommand(new Publisher(), "--dry-run")
                .publish(
                        /* catalog= */ null,
                        new RuleSet(0, List.of()),
                        RuleDiff.compute(List.of(), List.of(rule)),
                        "",
                        ChangeRules.newBuilder().setIsRollback(isRollback).build(),
                        new PrintWriter(output));
        return output.toString();
    }
}
