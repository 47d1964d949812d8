package io.tidetable.gateway.http;

import io.tidetable.client.RowKey;
import io.tidetable.gateway.limits.GatewayLimits;
import io.tidetable.gateway.request.Failure;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.json.JsonMapper;

/** Reads {@code {"keys": [{"table": …, "key": …}]}}, where "key_base64" may stand for "key". It stops at the first token that does not belong. */
final class KeysJson {
    private static final int MIN_BYTES_PER_KEY = "{'table':'t','key':'k'},".length();

    private KeysJson() {}

    /** A read is admitted before it is parsed. */
    static int mostKeysIn(long bodyBytes) {
        return Math.clamp(bodyBytes / MIN_BYTES_PER_KEY, 1, GatewayLimits.KEYS_PER_READ);
    }

    /** @throws Failure or {@link RefusedException}, naming what is wrong */
    static List<RowKey> parse(byte[] json) {
        try (JsonParser in = JsonMapper.shared().createParser(json)) {
            expect(in.nextToken() == JsonToken.START_OBJECT
                    && "keys".equals(in.nextName())
                    && in.nextToken() == JsonToken.START_ARRAY);
            List<RowKey> keys = new ArrayList<>();
            while (in.nextToken() == JsonToken.START_OBJECT) {
                GatewayLimits.checkKeyCount(keys.size() + 1);
                keys.add(key(in));
            }
            expect(in.currentToken() == JsonToken.END_ARRAY
                    && in.nextToken() == JsonToken.END_OBJECT
                    && in.nextToken() == null);
            if (keys.isEmpty()) throw Failure.Kind.INVALID.because("give at least one key");
            return keys;
        } catch (JacksonException e) {
            throw Failure.Kind.INVALID.because("malformed JSON: " + e.getOriginalMessage());
        }
    }

    private static RowKey key(JsonParser in) {
        String table = null;
        byte[] binaryKey = null;
        String key = null;
        for (String name; (name = in.nextName()) != null; ) {
            expect(in.nextToken() == JsonToken.VALUE_STRING);
            if (name.equals("table") && table == null) table = in.getString();
            else if (name.equals("key") && key == null) key = in.getString();
            else if (name.equals("key_base64") && binaryKey == null) binaryKey = in.getBinaryValue();
            else throw wrongShape();
        }
        if (table != null && key != null && binaryKey == null) return RowKey.of(table, key);
        if (table != null && key == null && binaryKey != null) return new RowKey(table, binaryKey);
        throw wrongShape();
    }

    private static void expect(boolean met) {
        if (!met) throw wrongShape();
    }

    private static Failure wrongShape() {
        return Failure.Kind.INVALID.because(
                "the body must be {\"keys\": [{\"table\": \"…\", \"key\": \"…\"}, …]}, with strings and nothing more");
    }
}
