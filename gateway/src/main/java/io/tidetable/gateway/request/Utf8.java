package io.tidetable.gateway.request;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;

/** Callers' bytes as text. */
public final class Utf8 {
    private Utf8() {}

    /** @throws Failure if the bytes are not UTF-8, rather than storing something else in their place */
    public static String text(byte[] bytes, String what) {
        String text = new String(bytes, StandardCharsets.UTF_8);
        // Decoding puts this character in place of any bytes that are not UTF-8.
        if (text.indexOf('\uFFFD') >= 0 && !ByteBufUtil.isText(Unpooled.wrappedBuffer(bytes), StandardCharsets.UTF_8))
            throw Failure.Kind.INVALID.because(what + " is not valid UTF-8");
        return text;
    }
}
