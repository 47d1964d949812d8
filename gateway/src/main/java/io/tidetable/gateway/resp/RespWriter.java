package io.tidetable.gateway.resp;

import io.netty.channel.ChannelHandlerContext;
import io.tidetable.client.Schema;
import io.tidetable.client.Values;
import io.tidetable.client.json.JsonText;
import io.tidetable.gateway.request.Answer;
import io.tidetable.gateway.request.Failure;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.text.ListText;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.NumberOutput;

/** Builds replies, in RESP2 or RESP3. */
final class RespWriter implements Answer {
    private static final int LINE_CHARACTERS = 4000;

    /** "$9" and the end of its line. */
    private static final int MIN_HEAD_BYTES = 4;

    private static final int MAX_HEAD_BYTES = 13;
    private static final byte[] TRUE = new RespWriter(false).bulk("true").toBytes();
    private static final byte[] FALSE = new RespWriter(false).bulk("false").toBytes();

    private final boolean resp3;
    private byte[] bytes = new byte[32];
    private int size;
    private @Nullable Failure lastFailure;
    private byte[] lastError = bytes;
    private List<Failure.Kind> failedParts = List.of();

    RespWriter(boolean resp3) {
        this.resp3 = resp3;
    }

    RespWriter ok() {
        return status("OK");
    }

    RespWriter status(String text) {
        return line('+', text);
    }

    RespWriter error(Failure failure) {
        return error(failure.kind().prefix(), failure.message());
    }

    /** Errors repeat users' text, which must not end the line and pose as a further reply. */
    RespWriter error(String prefix, String message) {
        String clipped = message.length() > LINE_CHARACTERS ? message.substring(0, LINE_CHARACTERS) + "..." : message;
        char[] text = clipped.toCharArray();
        for (int i = 0; i < text.length; i++) if (Character.isISOControl(text[i])) text[i] = ' ';
        return line('-', prefix + " " + new String(text));
    }

    RespWriter integer(long value) {
        return line(':', value);
    }

    RespWriter bulk(byte[] value) {
        return line('$', value.length).append(value).endLine();
    }

    RespWriter bulk(String text) {
        return bulk(text.getBytes(StandardCharsets.UTF_8));
    }

    RespWriter nothing() {
        return resp3 ? line('_', "") : line('$', "-1");
    }

    RespWriter array(int length) {
        return line('*', length);
    }

    RespWriter map(int pairs) {
        return resp3 ? line('%', pairs) : array(2 * pairs);
    }

    /** A hash's values are strings in both protocols, as stock clients expect. */
    RespWriter value(Object value) {
        return switch (value) {
            case byte[] raw -> bulk(raw);
            default -> bulk(value.toString());
        };
    }

    /** Writes the field's value that starts at {@code from}, or its default if the row ends there. Returns where the value ends. */
    int value(Catalog.Field field, byte[] packed, int from, int rowEnd) {
        var in = new PackedReader(packed, from, rowEnd);
        switch (field.type()) {
            case INTEGER -> number(in.hasMore() ? Packed.unzigzag(in.varint()) : 0);
            case BOOLEAN -> append(in.hasMore() && in.varint() != 0 ? TRUE : FALSE);
            case STRING, BYTES -> {
                int length = in.hasMore() ? in.length() : 0;
                if (length == 0 && field.holdsList()) bulk(ListText.EMPTY);
                else line('$', length).append(packed, in.skip(length), length).endLine();
            }
            case FLOATS -> {
                int count = in.hasMore() ? in.length() : 0;
                vector(packed, in.skip(count * Float.BYTES), count, Math.max(count, field.size()));
            }
            case DOUBLE, CHOICE -> {
                return boxed(field, packed, new PackedReader(packed, from, rowEnd));
            }
        }
        return in.position();
    }

    /** It has a reader of its own, so that the compiler need not allocate the other. */
    private int boxed(Catalog.Field field, byte[] packed, PackedReader in) {
        value(Values.read(field, packed, in));
        return in.position();
    }

    RespWriter row(Schema schema, byte[] packed, int from, int to) {
        List<Catalog.Field> fields = schema.fields();
        map(fields.size());
        for (int i = 0, position = from; i < fields.size(); i++) {
            name(fields.get(i).name());
            position = value(fields.get(i), packed, position, to);
        }
        return this;
    }

    /** The error of one of the commands whose replies this holds. */
    void failPart(Failure failure) {
        if (failedParts.isEmpty()) failedParts = new ArrayList<>();
        failedParts.add(failure.kind());
        // All reads of a stale epoch get the same error, at a time when the node has little time to spare.
        if (!failure.equals(lastFailure))
            lastError = new RespWriter(resp3).error(failure).toBytes();
        lastFailure = failure;
        append(lastError);
    }

    @Override
    public List<Failure.Kind> failedParts() {
        return failedParts;
    }

    byte[] toBytes() {
        return Arrays.copyOf(bytes, size);
    }

    @Override
    public int sizeBytes() {
        return size;
    }

    @Override
    public void write(ChannelHandlerContext context) {
        var _ = context.write(context.alloc().ioBuffer(size).writeBytes(bytes, 0, size), context.voidPromise());
    }

    @SuppressWarnings("deprecation") // It takes each character's low byte, which is right for a field's name.
    private void name(String ascii) {
        line('$', ascii.length()).reserve(ascii.length());
        ascii.getBytes(0, ascii.length(), bytes, size);
        size += ascii.length();
        endLine();
    }

    private void number(long value) {
        int start = beginBulk(NumberOutput.MAX_DOUBLE_BYTES);
        endBulk(start, NumberOutput.outputLong(value, bytes, start));
    }

    /** Past the {@code count} floats that are packed, the vector has zeros. */
    private void vector(byte[] packed, int from, int count, int length) {
        int start = beginBulk(2 + length * (NumberOutput.MAX_FLOAT_BYTES + 1));
        int end = start;
        bytes[end++] = '[';
        for (int i = 0; i < length; i++) {
            if (i > 0) bytes[end++] = ',';
            end = JsonText.putFloat(i < count ? Values.floatAt(packed, from + i * Float.BYTES) : 0, bytes, end);
        }
        bytes[end++] = ']';
        endBulk(start, end);
    }

    /** Makes room for a bulk string whose length is not yet known, and says where its text is to be written. */
    private int beginBulk(int mostBytes) {
        reserve(MAX_HEAD_BYTES + mostBytes);
        return size + MIN_HEAD_BYTES;
    }

    private void endBulk(int start, int end) {
        int length = end - start;
        int shift = 0;
        for (int rest = length / 10; rest > 0; rest /= 10) shift++;
        if (shift > 0) System.arraycopy(bytes, start, bytes, start + shift, length);
        line('$', length).size += length;
        endLine();
    }

    private RespWriter line(char type, String text) {
        reserve(1);
        bytes[size++] = (byte) type;
        return append(text.getBytes(StandardCharsets.UTF_8)).endLine();
    }

    private RespWriter line(char type, long number) {
        reserve(NumberOutput.MAX_DOUBLE_BYTES);
        bytes[size++] = (byte) type;
        if (number >= 0 && number < 10) bytes[size++] = (byte) ('0' + number);
        else size = NumberOutput.outputLong(number, bytes, size);
        return endLine();
    }

    private RespWriter endLine() {
        reserve(2);
        bytes[size++] = '\r';
        bytes[size++] = '\n';
        return this;
    }

    private RespWriter append(byte[] more) {
        return append(more, 0, more.length);
    }

    private RespWriter append(byte[] more, int from, int length) {
        reserve(length);
        System.arraycopy(more, from, bytes, size, length);
        size += length;
        return this;
    }

    void reserve(int more) {
        if (size + more > bytes.length) bytes = Arrays.copyOf(bytes, Math.max(size + more, 2 * bytes.length));
    }
}
