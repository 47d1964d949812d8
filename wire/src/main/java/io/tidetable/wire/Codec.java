package io.tidetable.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/**
 * The binary form of records, for messages and stored state.
 *
 * <p>A record is its components in order. Numbers are big-endian and of fixed size. Strings, byte arrays and lists
 * start with a varint count. An enum is its ordinal. A sealed interface adds a two-byte tag made from the record's
 * simple name, so renaming such a record, or reordering components or constants, changes the format.
 */
public final class Codec<T> {
    private final Class<T> type;
    private final Form form;

    private Codec(Class<T> type) {
        this.type = type;
        this.form = Form.of(type).erased();
    }

    /** Slow to make and safe to share: keep it in a constant. */
    public static <T> Codec<T> of(Class<T> type) {
        return new Codec<>(type);
    }

    /** What tells a record from the others of its sealed interface. */
    static short tag(Class<?> record) {
        return (short) record.getSimpleName().hashCode();
    }

    public void write(ByteBuf out, T value) {
        form.write(out, value);
    }

    /** @throws MalformedException if the bytes are not a {@code T} */
    public T read(ByteBuf in) {
        try {
            return type.cast(form.read(in));
        } catch (IndexOutOfBoundsException e) {
            throw new MalformedException("not a valid " + type.getSimpleName(), e);
        }
    }

    public byte[] encode(T value) {
        ByteBuf out = Unpooled.wrappedBuffer(new byte[form.size(value)]).clear();
        write(out, value);
        return out.array();
    }

    public T decode(byte[] bytes) {
        ByteBuf in = Unpooled.wrappedBuffer(bytes);
        T value = read(in);
        if (in.isReadable()) throw new MalformedException("bytes left over after a " + type.getSimpleName());
        return value;
    }

    /** The exact number of bytes that {@link #write} produces. */
    public int size(T value) {
        return form.size(value);
    }
}
