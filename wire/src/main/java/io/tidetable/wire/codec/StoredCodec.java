package io.tidetable.wire.codec;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The binary form of a record that outlives the release which wrote it. It is read in the format that it names.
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

    /** The formats that it may write beside the current one, oldest first. */
    private final Set<Format> earlier;

    private final Map<Format, Codec<T>> codecs = new ConcurrentHashMap<>();

    private StoredCodec(Class<T> type, Format oldestWritten) {
        this.type = type;
        earlier = EnumSet.range(oldestWritten, Format.CURRENT);
        earlier.remove(Format.CURRENT);
    }

    /**
     * Writes each value in the oldest format that holds all of it, from {@link Format#OLDEST_CLIENT} on. So every client that the
     * nodes serve can read it, unless it uses a component which that client lacks. Safe to share: keep it in a constant.
     */
    public static <T> StoredCodec<T> of(Class<T> type) {
        return new StoredCodec<>(type, Format.OLDEST_CLIENT);
    }

    /** For a node's own files. It always writes the current format, so that a node of an earlier release refuses them. */
    public static <T> StoredCodec<T> forNodes(Class<T> type) {
        return new StoredCodec<>(type, Format.CURRENT);
    }

    /** Where the record's first component starts. It is 0 in bytes that name no format. */
    public static int headBytes(byte[] bytes) {
        return bytes.length >= HEAD_BYTES && bytes[0] == NUMBERED ? HEAD_BYTES : 0;
    }

    public byte[] encode(T value) {
        Format format = oldestHolding(value);
        Codec<T> codec = codec(format);
        ByteBuf out =
                Unpooled.wrappedBuffer(new byte[HEAD_BYTES + codec.size(value)]).clear();
        codec.write(out.writeByte(NUMBERED).writeByte(format.number()), value);
        return out.array();
    }

    private Format oldestHolding(T value) {
        for (Format format : earlier) if (holds(codec(format), value)) return format;
        return Format.CURRENT;
    }

    /** Whether that form leaves no component out, or only ones that have their zero values. */
    private boolean holds(Codec<T> older, T value) {
        Codec<T> current = codec(Format.CURRENT);
        return older.size(value) == current.size(value)
                || Arrays.equals(current.encode(older.decode(older.encode(value))), current.encode(value));
    }

    private Codec<T> codec(Format format) {
        return codecs.computeIfAbsent(format, each -> Codec.of(type, each));
    }

    /** @throws MalformedException if the bytes are not a {@code T}, or a later release wrote them */
    public T decode(byte[] bytes) {
        int head = headBytes(bytes);
        Format format = head == 0 ? Format.OLDEST : formatNumbered(Byte.toUnsignedInt(bytes[1]));
        return codec(format).readAll(Unpooled.wrappedBuffer(bytes).skipBytes(head));
    }

    private Format formatNumbered(int number) {
        return Format.numbered(number)
                .orElseThrow(() -> new MalformedException(
                        "a later release stored this %s in format %d, and this release reads up to format %d"
                                .formatted(type.getSimpleName(), number, Format.CURRENT.number())));
    }
}
