package io.tidetable.wire.codec;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/**
 * The binary form of records, for messages and stored state.
 *
 * <p>A record is its components in order. Numbers are big-endian and of fixed size. Strings, byte arrays, lists and maps
 * start with a varint count. An enum is its ordinal. A sealed interface adds the record's {@link Tag}.
 *
 * <p>Names are no part of the form, so anything may be renamed. A record grows by a component that is marked {@link Since},
 * and an enum by a constant at its end. Removing or reordering a component or a constant breaks the earlier formats.
 */
public final class Codec<T> {
    private final Class<T> type;
    private final Form form;

    private Codec(Class<T> type, Edition edition) {
        this.type = type;
        this.form = Form.of(type, edition).erased();
    }

    /**
     * For bytes that do not name their format, and so must be the same in every release. Its writer refuses what a later format
     * has added to the type. Slow to make and safe to share: keep it in a constant.
     */
    public static <T> Codec<T> of(Class<T> type) {
        return exact(type, Format.FIRST_ROLLING);
    }

    /** The form that a release of that format reads and writes. Its writer drops the components that were added since. */
    public static <T> Codec<T> of(Class<T> type, Format format) {
        return new Codec<>(type, new Edition(format, true));
    }

    /** The same form. Writing or sizing a value that the format cannot hold throws {@link NewerFormatException}. */
    public static <T> Codec<T> exact(Class<T> type, Format format) {
        return new Codec<>(type, new Edition(format, false));
    }

    /** What tells a record from the others of its sealed interface. */
    public static short tag(Class<?> record) {
        Tag tag = record.getAnnotation(Tag.class);
        if (tag == null) throw new IllegalArgumentException(record + " needs a @Tag");
        return (short) tag.value();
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
        return readAll(Unpooled.wrappedBuffer(bytes));
    }

    /** @throws MalformedException if the bytes are not exactly one {@code T} */
    public T readAll(ByteBuf in) {
        T value = read(in);
        if (in.isReadable()) throw new MalformedException("bytes left over after a " + type.getSimpleName());
        return value;
    }

    /** The exact number of bytes that {@link #write} produces. */
    public int size(T value) {
        return form.size(value);
    }
}
