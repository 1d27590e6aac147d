package io.shunt.http;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.TooLongHttpHeaderException;

/** Limits the number of a request's header or trailer fields, because an empty one takes 50 times its size on the heap. */
record BoundedHeadersFactory(DefaultHttpHeadersFactory defaults) implements HttpHeadersFactory {
    static final int MAX_FIELD_COUNT = 128;

    @Override
    public HttpHeaders newHeaders() {
        return new DefaultHttpHeaders(defaults.getNameValidator(), defaults.getValueValidator()) {
            @Override
            public HttpHeaders add(CharSequence name, Object value) {
                if (size() >= MAX_FIELD_COUNT) {
                    throw new TooLongHttpHeaderException("expected at most " + MAX_FIELD_COUNT + " header fields");
                }
                return super.add(name, value);
            }
        };
    }

    @Override
    public HttpHeaders newEmptyHeaders() {
        return defaults.newEmptyHeaders();
    }
}
