package io.tidetable.wire;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;

/** Random messages, and random damage to bytes. */
public final class Samples {
    private Samples() {}

    /** Follows the types, so a new message is covered without being listed. */
    public static Arbitrary<Object> of(Type type) {
        if (type instanceof ParameterizedType map && map.getRawType() == Map.class)
            return Arbitraries.maps(of(String.class), of(map.getActualTypeArguments()[1]))
                    .ofMaxSize(3)
                    .map(TreeMap::new)
                    .asGeneric();
        if (type instanceof ParameterizedType list)
            return of(list.getActualTypeArguments()[0]).list().ofMaxSize(3).asGeneric();
        Class<?> raw = (Class<?>) type;
        if (raw == String.class) return Arbitraries.strings().ofMaxLength(200).asGeneric();
        if (raw == byte[].class) return bytes(200).asGeneric();
        if (raw.isSealed() && raw.isInterface())
            return Arbitraries.oneOf(Arrays.stream(raw.getPermittedSubclasses())
                    .<Arbitrary<?>>map(Samples::of)
                    .toList());
        if (!raw.isRecord()) return Arbitraries.defaultFor(raw).asGeneric();
        return Combinators.combine(Arrays.stream(raw.getRecordComponents())
                        .map(component -> of(component.getGenericType()))
                        .toList())
                .as(parts -> make(raw, parts.toArray()));
    }

    private static Object make(Class<?> record, Object[] components) {
        try {
            Class<?>[] types = Arrays.stream(record.getRecordComponents())
                    .map(RecordComponent::getType)
                    .toArray(Class<?>[]::new);
            var constructor = record.getDeclaredConstructor(types);
            constructor.setAccessible(true);
            return constructor.newInstance(components);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    static Arbitrary<byte[]> bytes(int most) {
        return Arbitraries.bytes().array(byte[].class).ofMaxSize(most);
    }

    /** Cuts or pads the bytes, or neither, and overwrites a few with values that make lengths and tags go wrong. */
    public static byte[] damage(byte[] bytes, long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        byte[] damaged = Arrays.copyOf(bytes, random.nextBoolean() ? bytes.length : random.nextInt(bytes.length + 4));
        for (int runs = random.nextInt(3); runs > 0 && damaged.length > 0; runs--) {
            int at = random.nextInt(damaged.length);
            int value = random.nextBoolean() ? 0xff : random.nextInt();
            Arrays.fill(damaged, at, Math.min(damaged.length, at + 1 + random.nextInt(5)), (byte) value);
        }
        return damaged;
    }
}
