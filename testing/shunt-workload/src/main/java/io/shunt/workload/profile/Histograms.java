package io.shunt.workload.profile;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.stream.Stream;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** Histograms as Base64 text, so that the percentiles of several hosts can be combined. */
final class Histograms {
    private Histograms() {}

    static Histogram createEmpty() {
        return new Histogram(3);
    }

    static String encode(Histogram histogram) {
        ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
        int length = histogram.encodeIntoCompressedByteBuffer(buffer);
        return Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length));
    }

    static Histogram decodeSum(Stream<String> encodedHistograms) {
        Histogram sum = createEmpty();
        encodedHistograms.map(Histograms::decode).forEach(sum::add);
        return sum;
    }

    private static Histogram decode(String text) {
        try {
            return Histogram.decodeFromCompressedByteBuffer(
                    ByteBuffer.wrap(Base64.getDecoder().decode(text)), 0);
        } catch (DataFormatException e) {
            throw new IllegalArgumentException("a host's result holds an invalid histogram", e);
        }
    }
}
