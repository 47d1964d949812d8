package io.tidetable.wire.text;

import io.tidetable.wire.codec.MalformedException;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * How a string field holds a list of strings: as a JSON array, so that a port or a client that knows only strings still shows a list. Each list
 * has one form. It has no spaces between items, and escapes only quotes, backslashes and control characters. The empty list has no bytes.
 */
public final class ListText {
    /** What readers see of the empty list. */
    public static final String EMPTY = "[]";

    private static final String CONTROL_ESCAPE = "\\u00";
    private static final int MOST_ESCAPE_BYTES = CONTROL_ESCAPE.length() + 2;
    private static final String HEX = "0123456789abcdef";
    private static final int MALFORMED = -1;

    private ListText() {}

    /** The size of a field that holds any list within those limits. */
    public static long mostBytes(int items, int itemBytes) {
        return 1 + items * (3 + (long) MOST_ESCAPE_BYTES * itemBytes);
    }

    public static byte[] of(List<String> items) {
        if (items.isEmpty()) return new byte[0];
        var text = new StringBuilder();
        for (String item : items) {
            text.append(text.length() == 0 ? '[' : ',').append('"');
            for (int i = 0; i < item.length(); i++) {
                char c = item.charAt(i);
                if (c == '"' || c == '\\') text.append('\\');
                if (c < ' ')
                    text.append(CONTROL_ESCAPE).append(HEX.charAt(c >> 4)).append(HEX.charAt(c & 15));
                else text.append(c);
            }
            text.append('"');
        }
        return text.append(']').toString().getBytes(StandardCharsets.UTF_8);
    }

    /** @throws MalformedException unless {@link #isOne} */
    public static List<String> items(byte[] list) {
        List<String> items = new ArrayList<>();
        for (int before = 0; before < list.length - 1; ) {
            int after = checked(afterItem(list, before, 0, list.length));
            var item = new ByteArrayOutputStream();
            for (int at = before + 2; at < after - 1; at += width(list, at, after)) {
                if (list[at] != '\\') item.write(list[at]);
                else
                    item.write(
                            list[at + 1] == 'u'
                                    ? 16 * HEX.indexOf(list[at + 4]) + HEX.indexOf(list[at + 5])
                                    : list[at + 1]);
            }
            items.add(item.toString(StandardCharsets.UTF_8));
            before = after;
        }
        if (list.length == 1) checked(MALFORMED);
        return items;
    }

    /** The item, followed by as many of the list's first items as there is room for. It decodes none of those. */
    public static byte[] prepend(String item, byte[] list, int mostItems) {
        byte[] first = of(List.of(item));
        int end = 0;
        for (int items = 1; items < mostItems && end < list.length - 1; items++)
            end = checked(afterItem(list, end, 0, list.length));
        if (end == 0) return first;
        return ByteBuffer.allocate(first.length + end)
                .put(first, 0, first.length - 1)
                .put((byte) ',')
                .put(list, 1, end - 1)
                .put((byte) ']')
                .array();
    }

    /** The list without the items that equal this one. It is the same array if there are none. */
    public static byte[] without(String item, byte[] list) {
        byte[] alone = of(List.of(item));
        ByteBuffer kept = ByteBuffer.allocate(list.length);
        for (int before = 0; before < list.length - 1; ) {
            int after = checked(afterItem(list, before, 0, list.length));
            if (!Arrays.equals(list, before + 1, after, alone, 1, alone.length - 1))
                kept.put(list, before, after - before);
            before = after;
        }
        if (kept.remaining() <= 1) return list;
        if (kept.position() == 0) return new byte[0];
        return Arrays.copyOf(kept.put(0, (byte) '[').put((byte) ']').array(), kept.position());
    }

    /** Whether those bytes have this form. A client of 0.6.0 may set the field to any string. */
    public static boolean isOne(byte[] bytes, int from, int to) {
        int at = from;
        while (at != MALFORMED && at < to - 1) at = afterItem(bytes, at, from, to);
        return at != MALFORMED && to - from != 1;
    }

    /** From the bracket or comma before an item, gives the place of the one after it. */
    private static int afterItem(byte[] bytes, int before, int from, int to) {
        if (bytes[before] != (before == from ? '[' : ',') || bytes[before + 1] != '"') return MALFORMED;
        int at = before + 2;
        while (at < to && bytes[at] != '"') {
            int width = bytes[at] >= ' ' && bytes[at] != '\\' ? 1 : width(bytes, at, to);
            if (width == MALFORMED) return MALFORMED;
            at += width;
        }
        return at + 1 < to && bytes[at + 1] == (at + 2 == to ? ']' : ',') ? at + 1 : MALFORMED;
    }

    /** How many bytes stand for the item's next one. */
    private static int width(byte[] bytes, int at, int to) {
        if (bytes[at] != '\\') return bytes[at] >= 0 && bytes[at] < ' ' ? MALFORMED : 1;
        if (at + 1 < to && (bytes[at + 1] == '"' || bytes[at + 1] == '\\')) return 2;
        boolean isControl = at + MOST_ESCAPE_BYTES <= to
                && new String(bytes, at, CONTROL_ESCAPE.length(), StandardCharsets.US_ASCII).equals(CONTROL_ESCAPE)
                && (bytes[at + 4] == '0' || bytes[at + 4] == '1')
                && HEX.indexOf(bytes[at + 5]) >= 0;
        return isControl ? MOST_ESCAPE_BYTES : MALFORMED;
    }

    private static int checked(int place) {
        if (place == MALFORMED) throw new MalformedException("the field holds other text than a list");
        return place;
    }
}
