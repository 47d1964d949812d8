package io.tidetable.client;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.codec.MalformedException;
import io.tidetable.wire.text.ListText;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import java.util.Locale;

/** Field values as Java objects and as text. */
public final class Values {
    private static final VarHandle FLOATS =
            MethodHandles.byteArrayViewVarHandle(float[].class, ByteOrder.LITTLE_ENDIAN);

    private Values() {}

    /** The value at the reader's position in {@code bytes}, or the default if the reader is at its end. */
    public static Object read(Catalog.Field field, byte[] bytes, PackedReader in) {
        boolean present = in.hasMore();
        return switch (field.type()) {
            case INTEGER -> present ? Packed.unzigzag(in.varint()) : 0L;
            case DOUBLE -> present ? slice(bytes, in, Double.BYTES).getDouble() : 0.0;
            case BOOLEAN -> present && bytes[in.skip(1)] != 0;
            case CHOICE -> choice(field, present ? in.varint() : 0);
            case STRING -> {
                int length = present ? in.length() : 0;
                if (length == 0 && field.holdsList()) yield ListText.EMPTY;
                yield new String(bytes, in.skip(length), length, StandardCharsets.UTF_8);
            }
            case BYTES -> run(bytes, in);
            case FLOATS -> {
                int count = present ? in.length() : 0;
                float[] floats = new float[Math.max(count, field.size())];
                slice(bytes, in, count * Float.BYTES).asFloatBuffer().get(floats, 0, count);
                yield floats;
            }
        };
    }

    /** One float of a packed vector. */
    public static float floatAt(byte[] bytes, int at) {
        return (float) FLOATS.get(bytes, at);
    }

    /** As {@link #read}, but a string is given as its bytes, which need not be UTF-8. */
    public static Object readExact(Catalog.Field field, byte[] bytes, PackedReader in) {
        return field.type() == FieldType.STRING ? run(bytes, in) : read(field, bytes, in);
    }

    private static byte[] run(byte[] bytes, PackedReader in) {
        int from = in.skip(in.hasMore() ? in.length() : 0);
        return Arrays.copyOfRange(bytes, from, in.position());
    }

    /**
     * Reads a value from text, for every file format and port. Bytes are Base64, and floats are separated by commas, with
     * or without brackets.
     */
    public static Object parse(Catalog.Field field, String text) {
        try {
            return switch (field.type()) {
                case STRING -> text;
                case CHOICE ->
                    field.choices().contains(text)
                            ? text
                            : field.choices().stream()
                                    .filter(text.strip()::equalsIgnoreCase)
                                    .findFirst()
                                    .orElse(text);
                case INTEGER -> parseLong(field, plainNumber(text));
                case DOUBLE -> parseDouble(plainNumber(text));
                case BYTES -> Base64.getDecoder().decode(text);
                case BOOLEAN ->
                    switch (text.strip().toLowerCase(Locale.ROOT)) {
                        case "true", "t", "yes", "1" -> true;
                        case "false", "f", "no", "0" -> false;
                        default -> throw new IllegalArgumentException();
                    };
                case FLOATS ->
                    Arrays.stream(text.strip().replaceAll("^\\[|]$", "").split(",", -1))
                            .map(part -> parseFloat(plainNumber(part)))
                            .toList();
            };
        } catch (IllegalArgumentException e) {
            throw wrongType(field, UnknownNameException.quote(text));
        }
    }

    /** Whether this is how a read writes a number that JSON lacks. */
    public static boolean isNonFinite(String text) {
        return text.equals("NaN") || text.equals("Infinity") || text.equals("-Infinity");
    }

    /** The refusal of a value that does not fit its field. */
    public static RefusedException wrongType(Catalog.Field field, String given) {
        String wanted = switch (field.type()) {
            case INTEGER -> "a 64-bit integer";
            case DOUBLE -> "a number";
            case BOOLEAN -> "true or false";
            case STRING -> field.holdsList() ? "a list of up to " + field.mostItems() + " strings" : "a string";
            case BYTES -> "bytes (as text, Base64)";
            case FLOATS -> "a list of " + field.size() + " floats";
            case CHOICE -> "one of " + field.choices();
        };
        return RefusedException.invalid("field '" + field.name() + "' takes " + wanted + ", not " + given);
    }

    /** Spreadsheets in some languages write the typographic minus sign. */
    private static String plainNumber(String text) {
        return text.strip().replace('\u2212', '-');
    }

    /** Data frames write 1500.0 once a column has a gap. 1.000 and 1.79E+12 stay errors: they may be a thousand, or rounded. */
    private static long parseLong(Catalog.Field field, String text) {
        if (text.length() > 4 && text.charAt(4) == '-' && Times.startsWithDate(text)) return Times.parse(field, text);
        int zeros = text.endsWith(".0") ? ".0".length() : text.endsWith(".00") ? ".00".length() : 0;
        return Long.parseLong(text, 0, text.length() - zeros, 10);
    }

    /** Stricter than Java's own parser, which takes "1d" and turns 1e999 into infinity. */
    private static double parseDouble(String text) {
        if (text.isEmpty() || !Character.isLetter(text.charAt(text.length() - 1))) {
            double value = Double.parseDouble(text);
            if (Double.isInfinite(value)) throw new NumberFormatException();
            return value;
        }
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "inf", "+inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
            case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
            case "nan" -> Double.NaN;
            default -> throw new NumberFormatException();
        };
    }

    /** Read as a double first, a number would be rounded twice. One that is too large stays a double, and is refused later. */
    private static Number parseFloat(String text) {
        double wide = parseDouble(text);
        if (!Double.isFinite(wide)) return wide;
        float narrow = Float.parseFloat(text);
        if (Float.isFinite(narrow)) return narrow;
        return wide;
    }

    private static String choice(Catalog.Field field, long index) {
        if (index < 0 || index >= field.choices().size())
            throw new MalformedException("field '" + field.name() + "' has no choice number " + index);
        return field.choices().get((int) index);
    }

    private static ByteBuffer slice(byte[] bytes, PackedReader in, int length) {
        return ByteBuffer.wrap(bytes, in.skip(length), length).order(ByteOrder.LITTLE_ENDIAN);
    }
}
