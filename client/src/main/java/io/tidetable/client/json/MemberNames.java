package io.tidetable.client.json;

import io.tidetable.client.Schema;
import io.tidetable.wire.names.SourceNames;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What the names in one JSON object stand for, looked up by their bytes. Records repeat their names, so each is decoded only once, in
 * whatever order it comes. Threads may race on the cache, since its entries are immutable.
 */
final class MemberNames {
    private static final int SLOTS = 256;
    private static final int PROBES = 4;

    /** @param field the number of the field with that path, or -1
     * @param nested the members of its value, if some fields lie under that path
     * @param choices those of the field
     * @param mayBeReplaced whether it is a replaced name, or may hold one */
    @SuppressWarnings("ArrayRecordComponent")
    record Member(
            Token name, String path, int field, @Nullable MemberNames nested, Token[] choices, boolean mayBeReplaced) {}

    /** A short text, which is compared a word at a time. */
    static final class Token {
        private final byte[] bytes;
        private final long head;

        private Token(String text) {
            bytes = text.getBytes(StandardCharsets.UTF_8);
            head = Words.head(bytes, 0, bytes.length);
        }

        /** @param textHead the text's {@link Words#head} */
        boolean is(byte[] text, int from, int to, long textHead) {
            return head == textHead
                    && bytes.length == to - from
                    && (bytes.length <= Long.BYTES || Arrays.equals(bytes, 0, bytes.length, text, from, to));
        }
    }

    final Schema schema;

    private final String prefix;
    private final @Nullable Member[] cache = new Member[SLOTS];

    /** @param prefix the object's path and a dot, or nothing for the outermost object */
    MemberNames(Schema schema, String prefix) {
        this.schema = schema;
        this.prefix = prefix;
    }

    /** The name must be valid UTF-8. */
    Member find(byte[] text, int from, int to) {
        long head = Words.head(text, from, to);
        long tail = to - from > Long.BYTES ? Words.at(text, to - Long.BYTES) : 0;
        int home = (int) (((head + Long.rotateLeft(tail, 29) + to - from) * 0x9e3779b97f4a7c15L) >>> 56);
        for (int probe = 0; probe < PROBES; probe++) {
            int slot = (home + probe) & (SLOTS - 1);
            Member member = cache[slot];
            if (member == null) return learn(slot, text, from, to);
            if (member.name.is(text, from, to, head)) return member;
        }
        return learn(home, text, from, to);
    }

    private Member learn(int slot, byte[] text, int from, int to) {
        String name = new String(text, from, to - from, StandardCharsets.UTF_8);
        String path = prefix + name;
        int field = schema.find(path);
        MemberNames nested =
                field >= 0 || schema.fieldsUnder(path).isEmpty() ? null : new MemberNames(schema, path + ".");
        Token[] choices = field < 0
                ? new Token[0]
                : schema.fields().get(field).choices().stream().map(Token::new).toArray(Token[]::new);
        SourceNames declared = schema.dropped().declared();
        var member = new Member(
                new Token(name),
                path,
                field,
                nested,
                choices,
                declared.isReplaced(path) || declared.hasNamesUnder(path));
        cache[slot] = member;
        return member;
    }
}
