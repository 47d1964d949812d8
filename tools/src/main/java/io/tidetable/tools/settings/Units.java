package io.tidetable.tools.settings;

import io.tidetable.wire.Limits;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads settings whose values carry a unit. All of them are above zero, unless their name says otherwise. */
public final class Units {
    private static final Pattern AMOUNT = Pattern.compile("(\\d{1,12}(?:\\.\\d{1,9})?) ?([A-Za-z]+)");
    private static final Map<String, Double> NANOS =
            Map.of("us", 1e3, "ms", 1e6, "s", 1e9, "m", 60e9, "min", 60e9, "h", 3600e9);
    private static final Map<String, Double> BYTES = Map.of(
            "B", 1.0, "kB", 1e3, "KB", 1e3, "MB", 1e6, "GB", 1e9, "TB", 1e12, "KiB", 0x1p10, "MiB", 0x1p20, "GiB",
            0x1p30, "TiB", 0x1p40);

    private Units() {}

    static final class Time implements ITypeConverter<Duration> {
        @Override
        public Duration convert(String text) {
            return Duration.ofNanos(positive(new TimeOrZero().convert(text).toNanos()));
        }
    }

    static final class TimeOrZero implements ITypeConverter<Duration> {
        @Override
        public Duration convert(String text) {
            return Duration.ofNanos(amount(text, NANOS, "a time such as 500ms, 2s or 10min"));
        }
    }

    /** A time, in which a bare number counts seconds. */
    public static final class Seconds implements ITypeConverter<Duration> {
        @Override
        public Duration convert(String text) {
            return new Time().convert(text.matches("[\\d.]+") ? new BigDecimal(text).toPlainString() + "s" : text);
        }
    }

    public static final class Size implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            return positive(amount(text, BYTES, "a size such as 512KiB, 64MiB or 8GB"));
        }
    }

    /** Something that travels in one frame. */
    static final class BlockSize implements ITypeConverter<Integer> {
        @Override
        public Integer convert(String text) {
            long bytes = new Size().convert(text);
            if (bytes > Limits.BATCH_BYTES) throw new TypeConversionException("it may be at most 8MiB");
            return (int) bytes;
        }
    }

    static final class Rate implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            if (!text.endsWith("/s")) throw new TypeConversionException("'" + text + "' is not a rate such as 64MiB/s");
            return new Size().convert(text.substring(0, text.length() - 2));
        }
    }

    public static final class Count implements ITypeConverter<Integer> {
        @Override
        public Integer convert(String text) {
            if (!text.matches("\\d{1,9}")) throw new TypeConversionException("'" + text + "' is not a whole number");
            return (int) positive(Integer.parseInt(text));
        }
    }

    private static long amount(String text, Map<String, Double> units, String expected) {
        Matcher parts = AMOUNT.matcher(text);
        Double unit = parts.matches() ? units.get(parts.group(2)) : null;
        if (unit == null) throw new TypeConversionException("'" + text + "' is not " + expected);
        return Math.round(Double.parseDouble(parts.group(1)) * unit);
    }

    private static long positive(long value) {
        if (value <= 0) throw new TypeConversionException("it must be above zero");
        return value;
    }
}
