package io.shunt.checker;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shunt.api.Scorer;
import java.util.zip.CRC32;

/** The specified score of a stand-in scorer, without its cost. */
public final class StandInScore {
    private StandInScore() {}

    public static Scorer forName(String name) {
        return scan -> {
            CRC32 checksum = new CRC32();
            checksum.update((name + ":" + scan.parcel()).getBytes(UTF_8));
            return (int) (checksum.getValue() % 1000);
        };
    }
}
