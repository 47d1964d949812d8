package io.tidetable.gateway.http;

import io.tidetable.client.ReadSet;
import io.tidetable.client.RefusedException;
import io.tidetable.client.RowKey;
import io.tidetable.client.Selection;
import io.tidetable.gateway.limits.GatewayLimits;
import io.tidetable.gateway.request.Failure;
import java.io.ByteArrayInputStream;
import java.io.SequenceInputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.json.JsonMapper;

/** Reads {@code {"keys": [{"table": …, "key": …}]}}, where "key_base64" may stand for "key". A key of a read may have "fields" too. It stops at the first token that does not belong. */
final class KeysJson {
    private static final int MIN_BYTES_PER_KEY = "{'table':'t','key':'k'},".length();

    private static final int MAX_ERASED_ROWS = 1000;

    private KeysJson() {}

    /** A read is admitted before it is parsed, and counted in full afterwards. */
    static int mostKeysIn(long bodyBytes) {
        return Math.clamp(bodyBytes / MIN_BYTES_PER_KEY, 1, GatewayLimits.IN_FLIGHT_PER_CONNECTION);
    }

    /** Reads no further than the first key's table. Empty if the body is malformed before that. */
    static Optional<String> firstTable(List<byte[]> chunks) {
        var json = new SequenceInputStream(Collections.enumeration(
                chunks.stream().map(ByteArrayInputStream::new).toList()));
        try (JsonParser in = JsonMapper.shared().createParser(json)) {
            for (JsonToken token; (token = in.nextToken()) != null && token != JsonToken.END_OBJECT; )
                if (token == JsonToken.VALUE_STRING && "table".equals(in.currentName()))
                    return Optional.of(in.getString());
        } catch (JacksonException _) {
            // The whole parse names the fault.
        }
        return Optional.empty();
    }

    /** @throws Failure or {@link RefusedException}, naming what is wrong */
    static List<RowKey> rows(byte[] json) {
        ReadSet reads = reads(json);
        if (reads.size() > MAX_ERASED_ROWS)
            throw Failure.Kind.TOO_LARGE.because("an erasure takes at most " + MAX_ERASED_ROWS + " keys");
        if (IntStream.range(0, reads.size())
                .anyMatch(place -> reads.selection(place).fields() != null))
            throw Failure.Kind.INVALID.because("an erasure takes whole rows, and no \"fields\"");
        return IntStream.range(0, reads.size()).mapToObj(reads::row).toList();
    }

    /** @throws Failure or {@link RefusedException}, naming what is wrong */
    static ReadSet reads(byte[] json) {
        try (JsonParser in = JsonMapper.shared().createParser(json)) {
            expect(in.nextToken() == JsonToken.START_OBJECT
                    && "keys".equals(in.nextName())
                    && in.nextToken() == JsonToken.START_ARRAY);
            var keys = new ReadSet();
            while (in.nextToken() == JsonToken.START_OBJECT) {
                GatewayLimits.checkKeyCount(keys.size() + 1);
                addKey(in, keys);
            }
            expect(in.currentToken() == JsonToken.END_ARRAY
                    && in.nextToken() == JsonToken.END_OBJECT
                    && in.nextToken() == null);
            if (keys.size() == 0) throw Failure.Kind.INVALID.because("give at least one key");
            return keys;
        } catch (JacksonException e) {
            throw Failure.Kind.INVALID.because("malformed JSON: " + e.getOriginalMessage());
        }
    }

    private static void addKey(JsonParser in, ReadSet keys) {
        List<String> fields = null;
        String table = null;
        byte[] binaryKey = null;
        String key = null;
        for (String name; (name = in.nextName()) != null; ) {
            if (name.equals("fields") && fields == null) {
                fields = names(in);
                continue;
            }
            expect(in.nextToken() == JsonToken.VALUE_STRING);
            if (name.equals("table") && table == null) table = in.getString();
            else if (name.equals("key") && key == null) key = in.getString();
            else if (name.equals("key_base64") && binaryKey == null) binaryKey = in.getBinaryValue();
            else throw wrongShape();
        }
        if (table != null && key != null && binaryKey == null) keys.add(selection(table, fields, keys), key);
        else if (table != null && key == null && binaryKey != null) keys.add(selection(table, fields, keys), binaryKey);
        else throw wrongShape();
    }

    /** Keys mostly share a selection, and one object is quicker to compare from then on. */
    private static Selection selection(String table, @Nullable List<String> fields, ReadSet earlier) {
        var selection = new Selection(table, fields);
        Selection last = earlier.size() == 0 ? selection : earlier.selection(earlier.size() - 1);
        return last.equals(selection) ? last : selection;
    }

    private static List<String> names(JsonParser in) {
        expect(in.nextToken() == JsonToken.START_ARRAY);
        List<String> names = new ArrayList<>();
        while (in.nextToken() == JsonToken.VALUE_STRING) names.add(in.getString());
        expect(in.currentToken() == JsonToken.END_ARRAY);
        return names;
    }

    private static void expect(boolean met) {
        if (!met) throw wrongShape();
    }

    private static Failure wrongShape() {
        return Failure.Kind.INVALID.because(
                "the body must be {\"keys\": [{\"table\": \"…\", \"key\": \"…\"}, …]}, with strings and nothing more,"
                        + " but for \"fields\": [\"…\", …] beside the \"table\" of a read");
    }
}
