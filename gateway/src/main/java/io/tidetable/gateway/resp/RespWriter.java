package io.tidetable.gateway.resp;

import io.netty.channel.ChannelHandlerContext;
import io.tidetable.client.Row;
import io.tidetable.gateway.serve.Answer;
import io.tidetable.gateway.serve.Failure;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import tools.jackson.core.io.NumberOutput;

/** Builds one reply, in RESP2 or RESP3. */
final class RespWriter implements Answer {
    private static final int LINE_CHARACTERS = 4000;

    private static final Pattern CONTROL = Pattern.compile("\\p{Cc}");

    private final boolean resp3;
    private byte[] bytes = new byte[32];
    private int size;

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
        return line('-', prefix + " " + CONTROL.matcher(clipped).replaceAll(" "));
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
            case float[] floats -> bulk(vector(floats));
            default -> bulk(value.toString());
        };
    }

    RespWriter row(Row row) {
        List<Object> values = row.values();
        reserve(32 * values.size());
        map(values.size());
        for (int i = 0; i < values.size(); i++)
            bulk(row.schema().fields().get(i).name()).value(values.get(i));
        return this;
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
        var _ = context.write(context.alloc().ioBuffer(size).writeBytes(bytes, 0, size));
    }

    private static byte[] vector(float[] floats) {
        byte[] text = new byte[2 + floats.length * (NumberOutput.MAX_FLOAT_BYTES + 1)];
        int end = 0;
        text[end++] = '[';
        for (float element : floats) {
            if (end > 1) text[end++] = ',';
            end = NumberOutput.outputFloat(element, text, end);
        }
        text[end++] = ']';
        return Arrays.copyOf(text, end);
    }

    private RespWriter line(char type, String text) {
        reserve(1);
        bytes[size++] = (byte) type;
        return append(text.getBytes(StandardCharsets.UTF_8)).endLine();
    }

    /** A row has some thirty lengths, nearly all of one or two digits, which need no string. */
    private RespWriter line(char type, long number) {
        if (number < 0 || number > 99) return line(type, Long.toString(number));
        reserve(3);
        bytes[size++] = (byte) type;
        if (number > 9) bytes[size++] = (byte) ('0' + number / 10);
        bytes[size++] = (byte) ('0' + number % 10);
        return endLine();
    }

    private RespWriter endLine() {
        reserve(2);
        bytes[size++] = '\r';
        bytes[size++] = '\n';
        return this;
    }

    private RespWriter append(byte[] more) {
        reserve(more.length);
        System.arraycopy(more, 0, bytes, size, more.length);
        size += more.length;
        return this;
    }

    private void reserve(int more) {
        if (size + more > bytes.length) bytes = Arrays.copyOf(bytes, Math.max(size + more, 2 * bytes.length));
    }
}
