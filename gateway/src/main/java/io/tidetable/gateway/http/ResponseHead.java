package io.tidetable.gateway.http;

import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import java.nio.charset.StandardCharsets;

/**
 * A response's status line and headers. Netty's encoder would send a row in two buffers, by way of a map of headers, which
 * costs about a tenth of a read (journal/gateway.md).
 */
final class ResponseHead {
    private final StringBuilder text = new StringBuilder(256);

    ResponseHead(HttpResponseStatus status) {
        text.append("HTTP/1.1 ").append(status.code()).append(' ').append(status.reasonPhrase());
        text.append("\r\n");
    }

    /** For a value that is the gateway's own. */
    ResponseHead add(AsciiString name, CharSequence value) {
        text.append(name.toString()).append(": ").append(value.toString()).append("\r\n");
        return this;
    }

    /** For a value that repeats a caller's text, which must not end the line. */
    ResponseHead echo(AsciiString name, String value) {
        if (HttpHeaderValidationUtil.validateValidHeaderValue(value) >= 0)
            throw new IllegalArgumentException("no value for the header " + name);
        return add(name, value);
    }

    /** Ends the head. Call it once. */
    byte[] toBytes() {
        return text.append("\r\n").toString().getBytes(StandardCharsets.ISO_8859_1);
    }
}
