package io.tidetable.gateway.request;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;

/** Callers' bytes as text. */
public final class Utf8 {
    private Utf8() {}

    /** @throws Failure if the bytes are not UTF-8, rather than storing something else in their place */
    public static String text(byte[] bytes, String what) {
        if (!ByteBufUtil.isText(Unpooled.wrappedBuffer(bytes), StandardCharsets.UTF_8))
            throw Failure.Kind.INVALID.because(what + " is not valid UTF-8");
        return new String(bytes, StandardCharsets.UTF_8);
    }
}
