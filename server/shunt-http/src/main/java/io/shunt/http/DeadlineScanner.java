package io.shunt.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.shunt.api.Limits;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Finds {@code deadline_ms} at either end of a query's body, whether that is kept or discarded. This costs far less than
 * parsing, which an overloaded server must avoid.
 */
final class DeadlineScanner {
    private static final int WINDOW_BYTES = 256;
    private static final Pattern DEADLINE_FIELD =
            Pattern.compile("\"deadline_ms\"\\s*:\\s*(\\d{1,5})(\\.\\d+)?[,}\\s]");

    private String head = "";
    private String tail = "";
    private long timeoutNanos = Limits.MAX_DEADLINE.toNanos();
    private boolean hasTimeout;

    /** Returns whether {@code content}, the next part of the body, has revealed the deadline. */
    boolean scanContent(ByteBuf content, boolean isLast) {
        if (hasTimeout) {
            return false;
        }
        int headLength = Math.min(content.readableBytes(), WINDOW_BYTES - head.length());
        if (headLength > 0) {
            head += content.toString(content.readerIndex(), headLength, ISO_8859_1);
            if (findTimeout(head)) {
                return true;
            }
        }
        int tailLength = Math.min(content.readableBytes(), WINDOW_BYTES);
        tail = tail.substring(Math.max(0, tail.length() + tailLength - WINDOW_BYTES))
                + content.toString(content.writerIndex() - tailLength, tailLength, ISO_8859_1);
        return isLast && findTimeout(tail);
    }

    /** Returns the longest deadline until the body has revealed its own. */
    long getTimeoutNanos() {
        return timeoutNanos;
    }

    private boolean findTimeout(String text) {
        Matcher field = DEADLINE_FIELD.matcher(text);
        hasTimeout = field.find();
        if (hasTimeout) {
            timeoutNanos = MILLISECONDS.toNanos(Long.parseLong(field.group(1)));
        }
        return hasTimeout;
    }
}
