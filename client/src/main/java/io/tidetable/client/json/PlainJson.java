package io.tidetable.client.json;

import io.netty.util.AsciiString;
import io.tidetable.client.EventBatch;
import io.tidetable.client.RefusedException;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.io.NumberInput;
import tools.jackson.core.json.JsonFactory;

/**
 * A cursor that packs one record of JSON as programs usually write it, straight from its bytes. A Jackson parser for
 * each record costs several times as much. Jackson still reads any rare kind of value, and a record that fails here is
 * left to Jackson as a whole, so it alone decides what is an error.
 */
final class PlainJson {
    /** Fewer digits than can overflow a long. */
    private static final int PLAIN_DIGITS = 18;

    private static final long[] POWERS_OF_TEN =
            LongStream.iterate(1, power -> 10 * power).limit(Long.BYTES + 1).toArray();

    private static final int PLAIN_NUMBER_BYTES = 32;

    /** Of a name or a number. Jackson's own limits are higher. */
    private static final int MAX_TOKEN = 512;

    /** The limit on nesting is shared between the objects that the cursor enters and a value inside them. */
    private static final int MAX_OBJECTS = Json.NESTING / 2;

    private static final JsonFactory VALUES = Json.factory(Json.NESTING - MAX_OBJECTS);

    private static final class NotPlain extends RuntimeException {
        private static final long serialVersionUID = 1;

        NotPlain() {
            super(null, null, false, false);
        }
    }

    private final byte[] text;
    private final int end;
    private final EventBatch batch;
    private int at;
    private int objects;
    private int nameFrom;
    private int nameTo;

    private PlainJson(byte[] text, int from, int end, EventBatch batch) {
        this.text = text;
        this.at = from;
        this.end = end;
        this.batch = batch;
    }

    /** Makes one event of the object that the reader takes, or returns false and leaves the batch as it was. */
    static boolean addEvent(byte[] json, int from, int to, EventBatch batch, Consumer<PlainJson> reader) {
        PlainJson in = new PlainJson(json, from, to, batch);
        try {
            reader.accept(in);
            in.peek();
            require(in.at == to);
            batch.endEvent();
            return true;
        } catch (NotPlain | RefusedException | JacksonException e) {
            batch.discardEvent();
            return false;
        }
    }

    static RuntimeException giveUp() {
        return new NotPlain();
    }

    static void require(boolean plain) {
        if (!plain) throw giveUp();
    }

    boolean isAtNull() {
        return peek() == 'n';
    }

    boolean isAtObject() {
        return peek() == '{';
    }

    /** Enters an object. Unless that is empty, the cursor is then at the value of its first member. */
    boolean firstMember() {
        require(take('{') && ++objects <= MAX_OBJECTS);
        return !take('}') && readName();
    }

    /** Goes to the value of the next member, or leaves the object. */
    boolean nextMember() {
        if (take(',')) return readName();
        require(take('}'));
        return false;
    }

    boolean nameIs(String name) {
        if (name.length() != nameTo - nameFrom) return false;
        for (int i = 0; i < name.length(); i++) {
            if (name.charAt(i) != text[nameFrom + i]) return false;
        }
        return true;
    }

    MemberNames.Member member(MemberNames names) {
        return names.find(text, nameFrom, nameTo);
    }

    /** @param shift by how much later the member's field stands in the batch */
    void readValue(MemberNames.Member member, int shift) {
        if (member.choices().length == 0 || !readChoice(member.field() + shift, member.choices()))
            readValue(member.field() + shift);
    }

    void readValue(int number) {
        Catalog.Field field = batch.source().readAs(number);
        byte first = peek();
        int from = at;
        boolean read = switch (field.type()) {
            case STRING, CHOICE, BYTES -> first == '"' && readText(number, field.type());
            case INTEGER -> readInteger(number);
            case BOOLEAN -> readBoolean(number);
            case DOUBLE -> readDouble(number);
            case FLOATS -> take('[') && readFloats(number, field.size());
        };
        if (read) return;
        at = from;
        if (takeWord("null")) batch.setNull(number);
        else delegate(in -> JsonValues.read(in, number, batch));
    }

    String readString() {
        require(peek() == '"');
        int from = at;
        if (skipString()) return new String(text, from + 1, at - from - 2, StandardCharsets.UTF_8);
        at = from;
        return delegate(JsonParser::getString);
    }

    void skipValue() {
        byte first = peek();
        if (first == '{' || first == '[') {
            skipContainer(first == '{');
            return;
        }
        int from = at;
        if (first == '"' ? skipString() : skipNumber() || takeWord("null") || takeWord("true") || takeWord("false"))
            return;
        at = from;
        delegate(JsonParser::getString);
    }

    private void skipContainer(boolean isObject) {
        char close = isObject ? '}' : ']';
        require(++objects <= MAX_OBJECTS);
        at++;
        if (!take(close)) {
            do {
                if (isObject) readName();
                skipValue();
            } while (take(','));
            require(take(close));
        }
        objects--;
    }

    /** Has Jackson read the value at the cursor. */
    private <T> T delegate(Function<JsonParser, T> reader) {
        int from = at;
        boolean number = skipNumber();
        require(number || (from < end && (text[from] == '"' || text[from] == '[' || text[from] == '{')));
        try (JsonParser in = VALUES.createParser(ObjectReadContext.empty(), text, from, (number ? at : end) - from)) {
            in.nextToken();
            T value = reader.apply(in);
            if (!number) at = from + (int) in.currentLocation().getByteOffset();
            return value;
        }
    }

    private boolean readName() {
        require(peek() == '"');
        nameFrom = at + 1;
        require(skipString());
        nameTo = at - 1;
        require(nameTo - nameFrom <= MAX_TOKEN && take(':'));
        return true;
    }

    private boolean readText(int number, FieldType type) {
        int from = at + 1;
        if (!skipString()) return false;
        if (type == FieldType.STRING) batch.setBytes(number, text, from, at - 1 - from);
        else batch.setString(number, new AsciiString(text, from, at - 1 - from, false));
        return true;
    }

    /** Leaves the cursor where it was unless the value is one of them. */
    private boolean readChoice(int number, MemberNames.Token[] choices) {
        if (peek() != '"') return false;
        int from = at + 1;
        if (skipString()) {
            long head = Words.head(text, from, at - 1);
            for (int i = 0; i < choices.length; i++) {
                if (!choices[i].is(text, from, at - 1, head)) continue;
                batch.setChoice(number, i);
                return true;
            }
        }
        at = from - 1;
        return false;
    }

    private boolean readInteger(int number) {
        boolean negative = take('-');
        int from = at;
        long value = 0;
        int run;
        do {
            long word = Words.at(text, at);
            run = Math.min(Words.leadingDigits(word), end - at);
            if (run > 0) value = value * POWERS_OF_TEN[run] + Words.decimal(word, run);
            at += run;
        } while (run == Long.BYTES);
        int digits = at - from;
        if (digits == 0 || digits > PLAIN_DIGITS || (digits > 1 && text[from] == '0') || continuesNumber())
            return false;
        batch.setLong(number, negative ? -value : value);
        return true;
    }

    private boolean readBoolean(int number) {
        boolean value = takeWord("true");
        if (!value && !takeWord("false")) return false;
        batch.setBoolean(number, value);
        return true;
    }

    private boolean readDouble(int number) {
        char[] digits = new char[PLAIN_NUMBER_BYTES];
        int length = copyDecimal(digits);
        double value = length == 0 ? Double.NaN : NumberInput.parseDouble(digits, 0, length, true);
        if (Double.isFinite(value)) batch.setDouble(number, value);
        return Double.isFinite(value);
    }

    private boolean readFloats(int number, int size) {
        float[] floats = new float[size];
        char[] digits = new char[PLAIN_NUMBER_BYTES];
        for (int i = 0; i < size; i++) {
            // Vectors are mostly zeros, and parsing a float is slow.
            if (i < size - 1 && takeWord("0.0,")) continue;
            int length = copyDecimal(digits);
            if (length == 0 || !take(i < size - 1 ? ',' : ']')) return false;
            floats[i] = NumberInput.parseFloat(digits, 0, length, true);
            if (Float.isInfinite(floats[i])) return false;
        }
        batch.setFloats(number, floats);
        return true;
    }

    /** Returns the number's length, or 0. Jackson reads "-0" as an integer, which has no sign. */
    private int copyDecimal(char[] digits) {
        peek();
        int from = at;
        if (!skipNumber() || at - from > digits.length) return 0;
        if (at - from == 2 && text[from] == '-' && text[from + 1] == '0') from++;
        for (int i = from; i < at; i++) digits[i - from] = (char) text[i];
        return at - from;
    }

    /** Steps over a string that is UTF-8 and has no escapes. */
    private boolean skipString() {
        int from = at + 1;
        int to = from;
        int run;
        while ((run = Words.leadingPlain(Words.at(text, to))) == Long.BYTES && to < end) to += Long.BYTES;
        to += run;
        if (to >= end || text[to] != '"') return skipRestOfString(to);
        at = to + 1;
        return true;
    }

    private boolean skipRestOfString(int from) {
        int to = from;
        for (byte next; to < end && (next = text[to]) != '"'; to++) {
            if (next == '\\' || (next >= 0 && next < ' ')) return false;
        }
        at = to + 1;
        return to < end && Json.isUtf8(text, from, to - from);
    }

    /** Whether a number starts here. One that is malformed ends the reading. */
    private boolean skipNumber() {
        int from = at;
        if (!takeByte('-') && !isDigit()) return false;
        if (!takeByte('0')) skipDigits();
        if (takeByte('.')) skipDigits();
        if (takeByte('e') || takeByte('E')) {
            if (!takeByte('-')) takeByte('+');
            skipDigits();
        }
        require(at - from <= MAX_TOKEN);
        return true;
    }

    private void skipDigits() {
        require(isDigit());
        while (isDigit()) at++;
    }

    private boolean isDigit() {
        return at < end && text[at] >= '0' && text[at] <= '9';
    }

    private boolean continuesNumber() {
        return at < end && (text[at] == '.' || text[at] == 'e' || text[at] == 'E');
    }

    private boolean takeWord(String word) {
        if (end - at < word.length()) return false;
        for (int i = 0; i < word.length(); i++) {
            if (text[at + i] != word.charAt(i)) return false;
        }
        at += word.length();
        return true;
    }

    private boolean take(char wanted) {
        if (peek() != wanted) return false;
        at++;
        return true;
    }

    private boolean takeByte(char wanted) {
        if (at == end || text[at] != wanted) return false;
        at++;
        return true;
    }

    /** Steps over white space, and returns the byte after it, or 0 at the end. */
    private byte peek() {
        for (; at < end; at++) {
            byte next = text[at];
            if (next > ' ' || (next != ' ' && next != '\t' && next != '\r' && next != '\n')) return next;
        }
        return 0;
    }
}
