package io.tidetable.wire.codec;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The binary form of a record that outlives the release which wrote it. It is written in the current format, and read in
 * the format that it names.
 *
 * <pre>
 * 0xff | the format's number | the {@link Codec}'s form
 * </pre>
 *
 * Bytes that start otherwise are the bare form in {@link Format#OLDEST}. So a type that was stored bare may use this
 * class only if its bare form never starts with 0xff.
 */
public final class StoredCodec<T> {
    private static final byte NUMBERED = (byte) 0xff;
    private static final int HEAD_BYTES = 2;

    private final Class<T> type;
    private final Format written;
    private final Codec<T> current;
    private final Map<Format, Codec<T>> earlier = new ConcurrentHashMap<>();

    private StoredCodec(Class<T> type, Format written) {
        this.written = written;
        this.type = type;
        current = Codec.of(type, written);
    }

    /** Slow to make and safe to share: keep it in a constant. */
    public static <T> StoredCodec<T> of(Class<T> type) {
        return of(type, Format.CURRENT);
    }

    /** For a record that has not grown since that format, and that clients of that format's release read too. */
    public static <T> StoredCodec<T> of(Class<T> type, Format written) {
        return new StoredCodec<>(type, written);
    }

    /** Where the record's first component starts. It is 0 in bytes that name no format. */
    public static int headBytes(byte[] bytes) {
        return bytes.length >= HEAD_BYTES && bytes[0] == NUMBERED ? HEAD_BYTES : 0;
    }

    public int size(T value) {
        return HEAD_BYTES + current.size(value);
    }

    public byte[] encode(T value) {
        ByteBuf out = Unpooled.wrappedBuffer(new byte[size(value)]).clear();
        current.write(out.writeByte(NUMBERED).writeByte(written.number()), value);
        return out.array();
    }

    /** @throws MalformedException if the bytes are not a {@code T}, or a later release wrote them */
    public T decode(byte[] bytes) {
        int head = headBytes(bytes);
        Format format = head == 0 ? Format.OLDEST : formatNumbered(Byte.toUnsignedInt(bytes[1]));
        Codec<T> codec = format == written ? current : earlier.computeIfAbsent(format, f -> Codec.of(type, f));
        return codec.readAll(Unpooled.wrappedBuffer(bytes).skipBytes(head));
    }

    private Format formatNumbered(int number) {
        return Format.numbered(number)
                .orElseThrow(() -> new MalformedException(
                        "a later release stored this %s in format %d, and this release reads up to format %d"
                                .formatted(type.getSimpleName(), number, Format.CURRENT.number())));
    }
}
