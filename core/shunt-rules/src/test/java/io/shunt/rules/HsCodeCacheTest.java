package io.shunt.rules;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.StepCounter;
import org.junit.jupiter.api.Test;

class HsCodeCacheTest {
    @Test
    void returnsTheParsersCodesWhenFieldsShareSlots() {
        for (int round = 0; round < 2; round++) {
            for (int index = 0; index < 2 * HsCodeCache.SLOT_COUNT; index++) {
                String field = "８5" + (100_000 + index) + " / 9306";

                assertThat(HsCodeCache.findCodes(field, MatchingVersion.V4, StepCounter.UNLIMITED))
                        .containsExactlyElementsOf(HsCodes.findCodes(field, MatchingVersion.V4, StepCounter.UNLIMITED));
            }
        }
    }

    @Test
    void separatesMatchingVersions() {
        String field = "&#57;306";
        assertThat(HsCodes.findCodes(field, MatchingVersion.V3, StepCounter.UNLIMITED))
                .isNotEqualTo(HsCodes.findCodes(field, MatchingVersion.V4, StepCounter.UNLIMITED));

        for (MatchingVersion version : MatchingVersion.values()) {
            assertThat(HsCodeCache.findCodes(field, version, StepCounter.UNLIMITED))
                    .containsExactlyElementsOf(HsCodes.findCodes(field, version, StepCounter.UNLIMITED));
        }
    }
}
