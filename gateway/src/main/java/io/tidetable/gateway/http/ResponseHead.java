package io.tidetable.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import java.util.Arrays;

/**
 * A response's status line and headers. Netty's encoder would send a row in two buffers, by way of a map of headers, which
 * costs about a tenth of a read (journal/gateway.md).
 */
final class ResponseHead {
    /** Room for the length and a session's token. */
    private static final int USUAL_REST_BYTES = 144;

    private byte[] bytes = {};
    private int size;

    ResponseHead(HttpResponseStatus status) {
        put("HTTP/1.1 " + status.code() + " " + status.reasonPhrase() + "\r\n");
    }

    /** Starts as a copy of the other. */
    ResponseHead(ResponseHead start) {
        size = start.size;
        bytes = Arrays.copyOf(start.bytes, size + USUAL_REST_BYTES);
    }

    /** For a value that is the gateway's own. */
    ResponseHead add(AsciiString name, CharSequence value) {
        return put(name.toString()).put(": ").put(value.toString()).put("\r\n");
    }

    /** For a value that repeats a caller's text, which must not end the line. */
    ResponseHead echo(AsciiString name, String value) {
        if (value.indexOf('\r') >= 0 || value.indexOf('\n') >= 0 || value.indexOf(0) >= 0)
            throw new IllegalArgumentException("no value for the header " + name);
        return add(name, value);
    }

    /** Ends the head, and gives it with the body after it. Call it once. */
    ByteBuf with(byte[] body, ByteBufAllocator allocator) {
        put("\r\n");
        return allocator.ioBuffer(size + body.length).writeBytes(bytes, 0, size).writeBytes(body);
    }

    /** Ends the head. Call it once. */
    byte[] toBytes() {
        put("\r\n");
        return Arrays.copyOf(bytes, size);
    }

    @SuppressWarnings("deprecation") // It takes each character's low byte, which is how headers are decoded.
    private ResponseHead put(String text) {
        if (text.length() > bytes.length - size) bytes = Arrays.copyOf(bytes, 2 * (size + text.length()));
        text.getBytes(0, text.length(), bytes, size);
        size += text.length();
        return this;
    }
}
