package io.tidetable.wire.codec;

import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * How one Java type is written, read and sized; see {@link Codec} for the format. A record's form is put together from
 * its components' method handles, which the JIT compiles as if they had been written out by hand.
 *
 * @param writer (ByteBuf, T) void
 * @param reader (ByteBuf) T
 * @param sizer (T) int
 */
record Form(MethodHandle writer, MethodHandle reader, MethodHandle sizer) {
    private static final MethodHandles.Lookup LOOKUP = MethodHandles.lookup();

    static Form of(Type type, Edition edition) {
        try {
            if (type instanceof ParameterizedType list && list.getRawType() == List.class) {
                return ofObject(
                        new Containers.OfList(
                                of(list.getActualTypeArguments()[0], edition).erased()),
                        List.class);
            }
            if (type instanceof ParameterizedType map && map.getRawType() == Map.class) {
                if (map.getActualTypeArguments()[0] != String.class)
                    throw new IllegalArgumentException(type + " needs strings as keys");
                return ofObject(
                        new Containers.OfMap(
                                of(map.getActualTypeArguments()[1], edition).erased()),
                        Map.class);
            }
            Class<?> raw = (Class<?>) type;
            if (raw.isEnum()) return ofObject(Containers.OfEnum.of(raw, edition), raw);
            if (raw.isRecord()) return ofRecord(raw, edition);
            if (raw.isSealed()) return ofObject(new Containers.OfSealed(raw, edition), raw);
            return ofScalar(MethodType.methodType(raw).unwrap().returnType()).as(raw);
        } catch (ReflectiveOperationException | ClassCastException e) {
            throw new IllegalArgumentException("no binary form for " + type, e);
        }
    }

    private static Form ofScalar(Class<?> type) throws ReflectiveOperationException {
        String reader = "read"
                + (type == byte[].class
                        ? "Bytes"
                        : MethodType.methodType(type).wrap().returnType().getSimpleName());
        return new Form(
                LOOKUP.findStatic(Scalars.class, "write", MethodType.methodType(void.class, ByteBuf.class, type)),
                LOOKUP.findStatic(Scalars.class, reader, MethodType.methodType(type, ByteBuf.class)),
                LOOKUP.findStatic(Scalars.class, "size", MethodType.methodType(int.class, type)));
    }

    private static Form ofObject(Object container, Class<?> type) throws ReflectiveOperationException {
        return new Form(
                        LOOKUP.bind(container, "write", MethodType.methodType(void.class, ByteBuf.class, Object.class)),
                        LOOKUP.bind(container, "read", MethodType.methodType(Object.class, ByteBuf.class)),
                        LOOKUP.bind(container, "size", MethodType.methodType(int.class, Object.class)))
                .as(type);
    }

    private static Form ofRecord(Class<?> type, Edition edition) throws ReflectiveOperationException {
        RecordComponent[] components = type.getRecordComponents();
        MethodHandle sum =
                LOOKUP.findStatic(Math.class, "addExact", MethodType.methodType(int.class, int.class, int.class));
        MethodHandle writer = MethodHandles.empty(MethodType.methodType(void.class, ByteBuf.class, type));
        MethodHandle sizer = MethodHandles.empty(MethodType.methodType(int.class, type));
        MethodHandle[] readers = new MethodHandle[components.length];
        // A fold runs its new part first, so the last component is folded in first.
        for (int i = components.length - 1; i >= 0; i--) {
            Optional<Format> since = edition.lacks(components[i]);
            if (since.isPresent()) {
                readers[i] = absent(components[i].getType());
                if (edition.lossy()) continue;
            }
            Form part = since.isPresent()
                    ? onlyZero(components[i], since.get(), edition.format())
                    : of(components[i].getGenericType(), edition.within(components[i]));
            var accessor = components[i].getAccessor();
            accessor.setAccessible(true);
            MethodHandle getter = LOOKUP.unreflect(accessor);
            writer = MethodHandles.foldArguments(writer, MethodHandles.filterArguments(part.writer, 1, getter));
            MethodHandle both =
                    MethodHandles.filterArguments(sum, 0, MethodHandles.filterArguments(part.sizer, 0, getter), sizer);
            sizer = MethodHandles.permuteArguments(both, sizer.type(), 0, 0);
            if (since.isEmpty()) readers[i] = part.reader;
        }
        // Filters run from left to right.
        MethodHandle reader = MethodHandles.filterArguments(LOOKUP.unreflectConstructor(canonical(type)), 0, readers);
        return new Form(
                writer,
                MethodHandles.permuteArguments(
                        reader, MethodType.methodType(type, ByteBuf.class), new int[readers.length]),
                sizer);
    }

    private static Constructor<?> canonical(Class<?> record) throws NoSuchMethodException {
        Constructor<?> canonical = record.getDeclaredConstructor(Arrays.stream(record.getRecordComponents())
                .map(RecordComponent::getType)
                .toArray(Class<?>[]::new));
        canonical.setAccessible(true);
        return canonical;
    }

    /** The reader of a component that the format lacks. */
    private static MethodHandle absent(Class<?> type) throws ReflectiveOperationException {
        return MethodHandles.dropArguments(MethodHandles.constant(type, zero(type)), 0, ByteBuf.class);
    }

    private static Form onlyZero(RecordComponent component, Format since, Format format)
            throws ReflectiveOperationException {
        String name = component.getDeclaringRecord().getSimpleName() + "." + component.getName();
        Form whole = of(component.getGenericType(), new Edition(Format.NEXT, false));
        return ofObject(
                new Containers.OnlyZero(name, since, format, whole.erased(), zero(component.getType())),
                component.getType());
    }

    private static Object zero(Class<?> type) throws ReflectiveOperationException {
        if (type.isPrimitive()) return Array.get(Array.newInstance(type, 1), 0);
        if (type == String.class) return "";
        if (type == byte[].class) return new byte[0];
        if (type == List.class) return List.of();
        if (type == Map.class) return Map.of();
        if (type.isEnum()) return type.getEnumConstants()[0];
        if (!type.isRecord()) throw new IllegalArgumentException(type + " has no zero value");
        RecordComponent[] components = type.getRecordComponents();
        Object[] zeros = new Object[components.length];
        for (int i = 0; i < zeros.length; i++) zeros[i] = zero(components[i].getType());
        return canonical(type).newInstance(zeros);
    }

    private Form as(Class<?> type) {
        return new Form(
                writer.asType(MethodType.methodType(void.class, ByteBuf.class, type)),
                reader.asType(MethodType.methodType(type, ByteBuf.class)),
                sizer.asType(MethodType.methodType(int.class, type)));
    }

    /** The form for {@code Object}, which the three calls below need. */
    Form erased() {
        return as(Object.class);
    }

    void write(ByteBuf out, Object value) {
        try {
            writer.invokeExact(out, value);
        } catch (Throwable e) {
            throw unchecked(e);
        }
    }

    Object read(ByteBuf in) {
        try {
            return (Object) reader.invokeExact(in);
        } catch (Throwable e) {
            throw unchecked(e);
        }
    }

    int size(Object value) {
        try {
            return (int) sizer.invokeExact(value);
        } catch (Throwable e) {
            throw unchecked(e);
        }
    }

    /** Accessors and canonical constructors declare no checked exceptions. */
    private static RuntimeException unchecked(Throwable thrown) {
        if (thrown instanceof Error error) throw error;
        return (RuntimeException) thrown;
    }
}
