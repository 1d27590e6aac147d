package io.shunt.rules;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.StepCounter;
import java.util.Locale;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ScanTermsTest {
    /** {@link ScanTerms} takes this form for one code without asking {@link HsCodes}. */
    @ParameterizedTest
    @EnumSource(MatchingVersion.class)
    void codeThatEndsWithAZeroPairHasOneReading(MatchingVersion version) {
        for (int subheading = 0; subheading < 1_000_000; subheading += 97) {
            char separator = ". -".charAt(subheading % 3);
            String field = String.format(
                    Locale.ROOT, "%04d%c%02d%c00", subheading / 100, separator, subheading % 100, separator);
            if (!HsCodes.isEditionYear(subheading / 100)) {
                assertThat(HsCodes.findCodes(field, version, StepCounter.UNLIMITED))
                        .containsExactly(field.replace("" + separator, ""));
            }
        }
    }
}
