package io.tidetable.wire;

import io.netty.buffer.ByteBuf;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/** How one Java type is written, read and sized; see {@link Codec} for the format. */
record Form(BiConsumer<ByteBuf, Object> writer, Function<ByteBuf, Object> reader, ToIntFunction<Object> sizer) {
    private static final Map<Type, Form> BASIC = Map.of(
            boolean.class, new Form((out, v) -> out.writeBoolean((Boolean) v), ByteBuf::readBoolean, v -> 1),
            int.class, new Form((out, v) -> out.writeInt((Integer) v), ByteBuf::readInt, v -> 4),
            Integer.class, new Form((out, v) -> out.writeInt((Integer) v), ByteBuf::readInt, v -> 4),
            long.class, new Form((out, v) -> out.writeLong((Long) v), ByteBuf::readLong, v -> 8),
            Long.class, new Form((out, v) -> out.writeLong((Long) v), ByteBuf::readLong, v -> 8),
            double.class, new Form((out, v) -> out.writeDouble((Double) v), ByteBuf::readDouble, v -> 8),
            byte[].class,
                    new Form(
                            (out, v) -> writeBytes(out, (byte[]) v),
                            Form::readBytes,
                            v -> counted(((byte[]) v).length)),
            String.class,
                    new Form(
                            (out, v) -> writeBytes(out, utf8(v)),
                            in -> new String(readBytes(in), StandardCharsets.UTF_8),
                            v -> counted(utf8(v).length)));

    static Form of(Type type) {
        Form basic = BASIC.get(type);
        if (basic != null) return basic;
        if (type instanceof ParameterizedType list && list.getRawType() == List.class)
            return ofList(of(list.getActualTypeArguments()[0]));
        if (type instanceof Class<?> c) {
            if (c.isEnum()) return ofEnum(c.getEnumConstants());
            if (c.isRecord()) return ofRecord(c);
            if (c.isSealed()) return ofSealed(c);
        }
        throw new IllegalArgumentException("no binary form for " + type);
    }

    private static Form ofEnum(Object[] constants) {
        return new Form(
                (out, v) -> out.writeByte(((Enum<?>) v).ordinal()), in -> constants[in.readUnsignedByte()], v -> 1);
    }

    private static Form ofList(Form element) {
        return new Form(
                (out, v) -> {
                    writeCount(out, ((List<?>) v).size());
                    for (Object item : (List<?>) v) element.writer.accept(out, item);
                },
                in -> {
                    int count = readCount(in);
                    List<Object> items = new ArrayList<>(Math.min(count, 1024));
                    for (int i = 0; i < count; i++) items.add(element.reader.apply(in));
                    return items;
                },
                v -> {
                    int size = Packed.varintSize(((List<?>) v).size());
                    for (Object item : (List<?>) v) size += element.sizer.applyAsInt(item);
                    return size;
                });
    }

    private static Form ofRecord(Class<?> type) {
        RecordAccess access = new RecordAccess(type);
        Form[] parts = Arrays.stream(type.getRecordComponents())
                .map(c -> of(c.getGenericType()))
                .toArray(Form[]::new);
        return new Form(
                (out, v) -> {
                    for (int i = 0; i < parts.length; i++) parts[i].writer.accept(out, access.get(v, i));
                },
                in -> {
                    Object[] values = new Object[parts.length];
                    for (int i = 0; i < parts.length; i++) values[i] = parts[i].reader.apply(in);
                    return access.make(values);
                },
                v -> {
                    int size = 0;
                    for (int i = 0; i < parts.length; i++) size += parts[i].sizer.applyAsInt(access.get(v, i));
                    return size;
                });
    }

    private static Form ofSealed(Class<?> type) {
        Map<Short, Form> byTag = new HashMap<>();
        leaves(type).distinct().forEach(leaf -> {
            if (byTag.put(tag(leaf), ofRecord(leaf)) != null)
                throw new IllegalArgumentException("tag clash: rename " + leaf);
        });
        Function<Short, Form> find = tag -> {
            Form form = byTag.get(tag);
            if (form == null) throw new MalformedException("unknown kind of " + type.getSimpleName() + ": " + tag);
            return form;
        };
        return new Form(
                (out, v) -> find.apply(tag(v.getClass())).writer.accept(out.writeShort(tag(v.getClass())), v),
                in -> find.apply(in.readShort()).reader.apply(in),
                v -> 2 + find.apply(tag(v.getClass())).sizer.applyAsInt(v));
    }

    private static Stream<Class<?>> leaves(Class<?> type) {
        return type.isSealed() ? Arrays.stream(type.getPermittedSubclasses()).flatMap(Form::leaves) : Stream.of(type);
    }

    private static short tag(Class<?> type) {
        return (short) type.getSimpleName().hashCode();
    }

    private static byte[] utf8(Object text) {
        return ((String) text).getBytes(StandardCharsets.UTF_8);
    }

    private static int counted(int length) {
        return Packed.varintSize(length) + length;
    }

    private static void writeBytes(ByteBuf out, byte[] bytes) {
        writeCount(out, bytes.length);
        out.writeBytes(bytes);
    }

    private static byte[] readBytes(ByteBuf in) {
        byte[] bytes = new byte[readCount(in)];
        in.readBytes(bytes);
        return bytes;
    }

    private static void writeCount(ByteBuf out, int count) {
        for (; count >= 0x80; count >>>= 7) out.writeByte(count | 0x80);
        out.writeByte(count);
    }

    /** Every counted thing takes a byte at least, so a count never makes us allocate more than was sent. */
    private static int readCount(ByteBuf in) {
        long count = 0;
        for (int shift = 0; shift < 35; shift += 7) {
            byte next = in.readByte();
            count |= (next & 0x7fL) << shift;
            if (next >= 0 && count <= in.readableBytes()) return (int) count;
            if (next >= 0) break;
        }
        throw new MalformedException("a length runs past the end of its message");
    }
}
