package io.shunt.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.compression.JdkZlibDecoder;
import io.netty.handler.codec.compression.ZlibWrapper;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.shunt.api.ShuntException;
import java.util.HexFormat;
import java.util.Locale;
import java.util.function.Consumer;

/** Decompresses one request body as it arrives, so that every limit applies to the decompressed bytes. */
final class GzipDecoder {
    /** Deflate expands at most 1,032 times, so the consumer can refuse a body after each MiB of output. */
    private static final int INPUT_SLICE_BYTES = 1 << 10;

    private static final String PROBE_TEXT = "end";

    /** {@link #PROBE_TEXT} as one gzip member. */
    private static final byte[] PROBE_MEMBER =
            HexFormat.of().parseHex("1f8b08000000000002034bcd4b0100b133fc0003000000");

    private final EmbeddedChannel decoder = new EmbeddedChannel(
            new JdkZlibDecoder(ZlibWrapper.GZIP, /* decompressConcatenated= */ true, /* maxAllocation= */ 0));

    /** Throws {@link ShuntException} if the body of {@code request} has an encoding other than gzip. */
    static boolean isCompressed(HttpRequest request) {
        String encoding = request.headers().get(HttpHeaderNames.CONTENT_ENCODING, "");
        return switch (encoding.toLowerCase(Locale.ROOT)) {
            // Some HTTP libraries put the charset in this header.
            case "", "identity", "utf-8", "utf8" -> false;
            case "gzip", "x-gzip" -> true;
            default -> throw ShuntException.invalidArgument("Content-Encoding=" + encoding + ", expected gzip or none");
        };
    }

    /** Reads one slice of {@code input}. The buffers that {@code consumer} gets are valid only during its call. */
    void decompressSlice(ByteBuf input, Consumer<ByteBuf> consumer) {
        try {
            decoder.writeInbound(input.readRetainedSlice(Math.min(INPUT_SLICE_BYTES, input.readableBytes())));
        } catch (DecoderException e) {
            throw ShuntException.invalidArgument(
                    "Content-Encoding=gzip, but the body is not valid gzip: " + e.getMessage());
        }
        for (ByteBuf output = decoder.readInbound(); output != null; output = decoder.readInbound()) {
            try {
                consumer.accept(output);
            } finally {
                output.release();
            }
        }
    }

    /**
     * Throws {@link ShuntException} unless the body has ended with the trailer of a member, whose checksum covers its content. The decoder
     * does not expose that state, but only in it does a further member decode as it should.
     */
    void checkEnd() {
        ByteBuf output = Unpooled.buffer();
        decompressSlice(Unpooled.wrappedBuffer(PROBE_MEMBER), output::writeBytes);
        if (!output.toString(US_ASCII).equals(PROBE_TEXT)) {
            throw ShuntException.invalidArgument(
                    "Content-Encoding=gzip, but the body is not valid gzip: it ends before its checksum");
        }
    }

    void close() {
        // Closing the channel would decode the rest of a damaged body, and throw again.
        decoder.pipeline().removeFirst();
        decoder.finishAndReleaseAll();
    }
}
