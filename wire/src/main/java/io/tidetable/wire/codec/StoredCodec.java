package io.tidetable.wire.codec;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.EnumSet;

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
    private final Codecs<T> codecs;
    private final Codecs<T> exact;

    private StoredCodec(Class<T> type) {
        this.type = type;
        codecs = Codecs.lossy(type);
        exact = Codecs.exact(type);
    }

    /**
     * Writes each value in the oldest format that holds all of it, from {@link Format#OLDEST_CLIENT} on. So every client that the
     * nodes serve can read it, unless it uses a component which that client lacks. Safe to share: keep it in a constant.
     */
    public static <T> StoredCodec<T> of(Class<T> type) {
        return new StoredCodec<>(type);
    }

    /** Where the record's first component starts. It is 0 in bytes that name no format. */
    public static int headBytes(byte[] bytes) {
        return bytes.length >= HEAD_BYTES && bytes[0] == NUMBERED ? HEAD_BYTES : 0;
    }

    /** The number of the format that the bytes are in. */
    public static int formatNumber(byte[] bytes) {
        return headBytes(bytes) == 0 ? Format.OLDEST.number() : Byte.toUnsignedInt(bytes[1]);
    }

    /** For a layout that is written by hand: names the format at the start of those bytes, and returns them. */
    public static byte[] headed(Format format, byte[] bytes) {
        bytes[0] = NUMBERED;
        bytes[1] = (byte) format.number();
        return bytes;
    }

    /**
     * For a writer that does not know the cluster's active format. Nodes of the previous release may still have to read the bytes.
     *
     * @throws NewerFormatException if the value needs a format after {@link Format#OLDEST_PEER}
     */
    public byte[] encode(T value) {
        return encode(Format.OLDEST_PEER, value);
    }

    /** @throws NewerFormatException if the cluster's active format cannot hold the value */
    public byte[] encode(Format active, T value) {
        for (Format format : EnumSet.range(Format.OLDEST_CLIENT, active))
            if (format != active && holds(format, value)) return encode(format, codecs.in(format), value);
        return encode(active, exact.in(active), value);
    }

    static <T> byte[] encode(Format format, Codec<T> codec, T value) {
        ByteBuf out = Unpooled.wrappedBuffer(headed(format, new byte[HEAD_BYTES + codec.size(value)]));
        codec.write(out.writerIndex(HEAD_BYTES), value);
        return out.array();
    }

    /** Whether that form leaves no component out, or only ones that have their zero values. */
    private boolean holds(Format format, T value) {
        Codec<T> older = codecs.in(format);
        Codec<T> whole = codecs.in(Format.NEXT);
        return codecs.objection(format, value).isEmpty()
                && (older.size(value) == whole.size(value)
                        || Arrays.equals(whole.encode(older.decode(older.encode(value))), whole.encode(value)));
    }

    /** @throws MalformedException if the bytes are not a {@code T}, or a later release wrote them */
    public T decode(byte[] bytes) {
        return decode(type, codecs, bytes);
    }

    static <T> T decode(Class<T> type, Codecs<T> codecs, byte[] bytes) {
        return codecs.in(Format.of(formatNumber(bytes), type))
                .readAll(Unpooled.wrappedBuffer(bytes).skipBytes(headBytes(bytes)));
    }
}
