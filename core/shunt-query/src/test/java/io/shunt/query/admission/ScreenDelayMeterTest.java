package io.shunt.query.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScreenDelayMeterTest {
    private final ScreenDelayMeter meter = new ScreenDelayMeter();

    @ParameterizedTest
    @CsvSource({"95, 5, 0.2", "94, 6, 1", "9, 1, 0.2", "8, 2, 1"})
    void ignoresTheSlowestTwentiethAndAtLeastOneScreen(int promptCount, int lateCount, double expectedShare) {
        recordScreens(promptCount, 40);
        recordScreens(lateCount, 900);

        assertThat(meter.takeDelayShare()).isEqualTo(expectedShare);
        assertThat(meter.takeDelayShare()).isZero();
    }

    @Test
    void keepsTooFewSamplesForTheNextMeasurement() {
        recordScreens(6, 100);
        assertThat(meter.takeDelayShare()).isZero();

        recordScreens(6, 100);
        assertThat(meter.takeDelayShare()).isEqualTo(0.5);
    }

    @Test
    void discountsScreensThatArriveWithLittleTimeLeft() {
        for (int index = 0; index < 20; index++) {
            meter.recordScreen(MILLISECONDS.toNanos(20), MILLISECONDS.toNanos(20));
        }

        assertThat(meter.takeDelayShare()).isEqualTo(0.2);
    }

    private void recordScreens(int count, long elapsedMillis) {
        for (int index = 0; index < count; index++) {
            meter.recordScreen(MILLISECONDS.toNanos(elapsedMillis), MILLISECONDS.toNanos(200));
        }
    }
}
