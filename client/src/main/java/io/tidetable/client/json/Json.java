package io.tidetable.client.json;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidetable.client.EventBatch;
import io.tidetable.client.RefusedException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.core.util.JsonRecyclerPools;

/** What this package's readers share. */
final class Json {
    /** The one member of the object that stands for a string whose bytes are not UTF-8. */
    static final String BASE64 = "base64";

    static final int NESTING = 64;
    static final JsonFactory FACTORY = factory(NESTING);

    private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(StandardCharsets.UTF_8);

    /** The parts of Jackson's messages that speak to programmers. */
    private static final String LIBRARY_ADVICE =
            ": enable `.*| \\((not recognized as one|start marker|for \\w+ starting at).*";

    private Json() {}

    static JsonFactory factory(int nesting) {
        return JsonFactory.builder()
                .streamReadConstraints(
                        StreamReadConstraints.builder().maxNestingDepth(nesting).build())
                .disable(JsonFactory.Feature.CHARSET_DETECTION)
                // Python writes NaN and Infinity without quotes.
                .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
                .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
                // There is a parser for each record, and threads would fight over a shared pool of buffers.
                .recyclerPool(JsonRecyclerPools.threadLocalPool())
                .build();
    }

    static JsonParser parser(byte[] bytes, int from, int to) {
        int markEnd = Math.min(from + BYTE_ORDER_MARK.length, to);
        int start = Arrays.equals(bytes, from, markEnd, BYTE_ORDER_MARK, 0, BYTE_ORDER_MARK.length) ? markEnd : from;
        return FACTORY.createParser(ObjectReadContext.empty(), bytes, start, to - start);
    }

    static boolean isUtf8(byte[] bytes, int from, int length) {
        return ByteBufUtil.isText(Unpooled.wrappedBuffer(bytes), from, length, StandardCharsets.UTF_8);
    }

    /** The bytes of the {@link #BASE64} object that the parser has entered, or none if it is another object. */
    static Optional<byte[]> binaryString(JsonParser in) {
        if (!BASE64.equals(in.nextName()) || in.nextToken() != JsonToken.VALUE_STRING) return Optional.empty();
        byte[] bytes = in.getBinaryValue();
        return in.nextToken() == JsonToken.END_OBJECT ? Optional.of(bytes) : Optional.empty();
    }

    static void expectObject(@Nullable JsonToken token, String what) {
        if (token != JsonToken.START_OBJECT) throw RefusedException.invalid(what + " must be a JSON object");
    }

    /** Makes one event of one JSON object, whose members the reader takes. A failure leaves the batch as it was. */
    static void addEvent(byte[] json, int from, int to, EventBatch batch, Consumer<JsonParser> reader) {
        addEventIf(json, from, to, batch, in -> {
            reader.accept(in);
            return true;
        });
    }

    /** The same, for a reader that says whether the event is wanted. */
    static void addEventIf(byte[] json, int from, int to, EventBatch batch, Predicate<JsonParser> reader) {
        try (JsonParser in = parser(json, from, to)) {
            if (in.nextToken() == JsonToken.START_ARRAY)
                throw RefusedException.invalid(
                        "each record must be a JSON object, not a list; jq -c '.[]' gives each its own line");
            expectObject(in.currentToken(), "each record, on a line of its own,");
            boolean wanted = reader.test(in);
            if (in.nextToken() != null)
                throw RefusedException.invalid(
                        "malformed JSON: more follows the object; lines end with LF or CRLF, not CR alone");
            if (wanted) batch.endEvent();
        } catch (JacksonException e) {
            throw malformed(e);
        } finally {
            batch.discardEvent();
        }
    }

    static void expectEnd(JsonParser in) {
        if (in.nextToken() != null) throw RefusedException.invalid("malformed JSON: more follows the object");
    }

    static RefusedException malformed(JacksonException cause) {
        return RefusedException.invalid(
                "malformed JSON: " + cause.getOriginalMessage().replaceAll(LIBRARY_ADVICE, ""));
    }

    /** The number at the parser, which must not be too large for a double. */
    static double finiteDouble(JsonParser in) {
        double value = in.getDoubleValue();
        if (in.isNaN()) throw RefusedException.invalid(in.getString() + " needs quotes here");
        if (Double.isInfinite(value)) throw RefusedException.invalid("the number " + in.getString() + " is too large");
        return value;
    }
}
