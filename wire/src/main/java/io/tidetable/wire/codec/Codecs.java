package io.tidetable.wire.codec;

import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A type's {@link Codec} in each format, made at its first use. Safe to share: keep it in a constant. */
public final class Codecs<T> {
    private final Function<Format, Codec<T>> maker;
    private final @Nullable Codec<T>[] made;

    @SuppressWarnings("unchecked")
    private Codecs(Function<Format, Codec<T>> maker) {
        this.maker = maker;
        made = (Codec<T>[]) new Codec<?>[Format.values().length];
    }

    /** Their writers refuse a value that their format cannot hold. */
    public static <T> Codecs<T> exact(Class<T> type) {
        return new Codecs<>(format -> Codec.exact(type, format));
    }

    /** Their writers drop the components that their format lacks. */
    public static <T> Codecs<T> lossy(Class<T> type) {
        return new Codecs<>(format -> Codec.of(type, format));
    }

    /** Codecs are immutable, so a race only makes one twice. */
    @SuppressWarnings("EnumOrdinal")
    public Codec<T> in(Format format) {
        Codec<T> codec = made[format.ordinal()];
        if (codec == null) made[format.ordinal()] = codec = maker.apply(format);
        return codec;
    }

    /** Why the value cannot be written in that format, if it cannot. */
    public Optional<String> objection(Format format, T value) {
        if (!Format.CURRENT.isAfter(format)) return Optional.empty();
        try {
            var unused = in(format).size(value);
            return Optional.empty();
        } catch (NewerFormatException e) {
            return Optional.ofNullable(e.getMessage());
        }
    }
}
