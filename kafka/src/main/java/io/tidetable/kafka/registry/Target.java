package io.tidetable.kafka.registry;

import io.tidetable.client.EventBatch;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Values;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** One field of the open event. As in JSON, it takes any value that converts to its type without loss. */
record Target(EventBatch batch, int number, Catalog.Field field) {
    /** A real holds every integer up to this, and only some beyond. */
    private static final long EXACT_REALS = 1L << 53;

    void setInteger(long value) {
        if (field.type() == FieldType.STRING || field.type() == FieldType.BOOLEAN) parse(Long.toString(value));
        else if (field.type() == FieldType.DOUBLE && (value > EXACT_REALS || value < -EXACT_REALS))
            setDecimal(BigDecimal.valueOf(value));
        else batch.setLong(number, value);
    }

    void setUnsigned(long value) {
        if (value >= 0) setInteger(value);
        else setDecimal(new BigDecimal(Long.toUnsignedString(value)));
    }

    void setDecimal(BigDecimal value) {
        if (field.type() == FieldType.BYTES) throw wrongType("a number");
        if (field.type() == FieldType.DOUBLE
                && value.stripTrailingZeros().scale() <= 0
                && new BigDecimal(value.doubleValue()).compareTo(value) != 0)
            throw wrongType("the integer " + value.toPlainString() + ", which it would round");
        parse((field.type() == FieldType.STRING ? value : value.stripTrailingZeros()).toPlainString());
    }

    void setReal(double value) {
        if (field.type() == FieldType.INTEGER && Math.abs(value) < 0x1p53 && value == Math.rint(value))
            batch.setLong(number, (long) value);
        else batch.setDouble(number, value);
    }

    void setBoolean(boolean value) {
        if (field.type() == FieldType.STRING) batch.setString(number, Boolean.toString(value));
        else batch.setBoolean(number, value);
    }

    void setText(byte[] utf8, int from, int length) {
        if (field.type() == FieldType.STRING || field.type() == FieldType.BYTES) setBytes(utf8, from, length);
        else parse(new String(utf8, from, length, StandardCharsets.UTF_8));
    }

    void setBytes(byte[] bytes, int from, int length) {
        batch.setBytes(number, bytes, from, length);
    }

    /** What sets an enum's constant. A choice matches it in any case, and also without the enum's name before it, as in TYPE_VIEW. */
    Runnable constant(String enumName, String constant) {
        List<String> choices = field.choices();
        int exact = choices.indexOf(constant);
        if (exact >= 0) return () -> batch.setChoice(number, exact);
        for (String choice : choices) {
            int start = constant.length() - choice.length();
            if (start < 0 || !constant.substring(start).equalsIgnoreCase(choice)) continue;
            int index = choices.indexOf(choice);
            if (start == 0 || constant.substring(0, start).replace("_", "").equalsIgnoreCase(enumName.replace("_", "")))
                return () -> batch.setChoice(number, index);
        }
        byte[] text = constant.getBytes(StandardCharsets.UTF_8);
        return () -> setText(text, 0, text.length);
    }

    void parse(String text) {
        batch.set(number, Values.parse(field, text));
    }

    RefusedException wrongType(String found) {
        return Values.wrongType(field, found);
    }

    /** Gathers the elements of a vector. */
    final class Vector {
        private final float[] elements = new float[field.type() == FieldType.FLOATS ? field.size() : 0];
        private int count;

        void clear() {
            count = 0;
        }

        void add(double element) {
            if (count == elements.length) throw wrongType(count == 0 ? "a list" : "a longer list");
            if (Double.isFinite(element) && Float.isInfinite((float) element))
                throw wrongType("a list with " + element);
            elements[count++] = (float) element;
        }

        void set() {
            if (count < elements.length) throw wrongType("a list of " + count);
            batch.setFloats(number, elements);
        }
    }
}
