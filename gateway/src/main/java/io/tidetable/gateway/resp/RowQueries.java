package io.tidetable.gateway.resp;

import io.tidetable.client.ReadSet;
import io.tidetable.client.RefusedException;
import io.tidetable.gateway.limits.GatewayLimits;
import io.tidetable.gateway.request.Failure;
import io.tidetable.gateway.resp.RowQuery.Verb;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Takes apart one connection's commands that read rows. A service asks few different questions, so the latest are kept, and
 * known again by their bytes.
 */
final class RowQueries {
    private static final String MGET_USAGE = "TT.MGET TABLE FIELDS COUNT FIELD... KEYS KEY...";
    private static final int MGET_FIRST_FIELD = 3;
    private static final int MGET_MAX_VALUES = 1_000_000;
    private static final Pattern COUNT = Pattern.compile("[1-9][0-9]{0,4}");
    private static final int KEPT = 8;
    private static final int KEPT_BYTES = 1024;

    @SuppressWarnings("ArrayRecordComponent")
    private record Known(Verb verb, byte[] table, byte[][] names, RowQuery query) {}

    private final @Nullable Known[] known = new Known[KEPT];
    private int oldest;

    /** Whether the command names just one row, and so adds either its row or nothing to a set. */
    static boolean readsOneRow(Verb verb, Command command) {
        return verb != Verb.TT_MGET && ((verb != Verb.EXISTS && verb != Verb.TT_GET) || command.count() == 1);
    }

    /**
     * Of the command's first row.
     *
     * @throws Failure if the command is wrong in itself
     */
    RowQuery of(Verb verb, Command command) {
        if (verb == Verb.TT_MGET)
            return find(verb, command, 0, command.end(0), MGET_FIRST_FIELD, firstKey(command) - 1);
        boolean namesFields = verb == Verb.HMGET || verb == Verb.HGET || verb == Verb.HEXISTS;
        boolean takesMore = verb == Verb.HMGET || verb == Verb.EXISTS || verb == Verb.TT_GET;
        int least = namesFields ? 2 : 1;
        command.expectArguments(least, takesMore ? Integer.MAX_VALUE : least);
        return find(verb, command, 0, command.colon(0), 1, namesFields ? command.count() : 1);
    }

    /** @throws Failure or {@link RefusedException} if a row's name is wrong, or the set would be too large */
    void addRows(Verb verb, RowQuery query, Command command, ReadSet reads) {
        if (verb == Verb.TT_MGET) {
            for (int key = firstKey(command); key < command.count(); key++)
                add(query, command, key, command.start(key), reads);
        } else if (readsOneRow(verb, command)) {
            add(query, command, 0, command.colon(0) + 1, reads);
        } else {
            for (int row = 0; row < command.count(); row++) {
                int colon = command.colon(row);
                add(find(verb, command, row, colon, 0, 0), command, row, colon + 1, reads);
            }
        }
    }

    private static void add(RowQuery query, Command command, int argument, int keyStart, ReadSet reads) {
        GatewayLimits.checkKeyCount(reads.size() + 1);
        reads.add(query.selection(), command.bytes(), keyStart, command.end(argument) - keyStart);
    }

    /** Of a TT.MGET, whose form this checks. */
    private static int firstKey(Command command) {
        boolean counted = command.count() > MGET_FIRST_FIELD
                && command.keyword(1).equals("FIELDS")
                && COUNT.matcher(command.text(2)).matches();
        int fields = counted ? Integer.parseInt(command.text(2)) : 0;
        int firstKey = MGET_FIRST_FIELD + fields + 1;
        if (!counted
                || firstKey >= command.count()
                || !command.keyword(firstKey - 1).equals("KEYS"))
            throw Failure.Kind.INVALID.because(
                    "syntax error: use " + MGET_USAGE + ", with COUNT fields and at least one key");
        if ((long) fields * (command.count() - firstKey) > MGET_MAX_VALUES)
            throw Failure.Kind.TOO_LARGE.because(
                    "TT.MGET gives at most " + MGET_MAX_VALUES + " values: ask for fewer at a time");
        return firstKey;
    }

    /** The table's name is the start of one argument, and the fields' names are the arguments {@code from} up to {@code to}. */
    private RowQuery find(Verb verb, Command command, int argument, int tableEnd, int from, int to) {
        byte[] bytes = command.bytes();
        for (Known candidate : known) {
            if (candidate == null || candidate.verb != verb || candidate.names.length != to - from) continue;
            boolean same = is(candidate.table, bytes, command.start(argument), tableEnd);
            for (int i = from; same && i < to; i++)
                same = is(candidate.names[i - from], bytes, command.start(i), command.end(i));
            if (same) return candidate.query;
        }
        return learn(verb, Arrays.copyOfRange(bytes, command.start(argument), tableEnd), command, from, to);
    }

    private RowQuery learn(Verb verb, byte[] table, Command command, int from, int to) {
        List<String> names = IntStream.range(from, to).mapToObj(command::text).toList();
        if (verb == Verb.TT_MGET && Set.copyOf(names).size() < names.size())
            throw Failure.Kind.INVALID.because("TT.MGET takes each field once");
        var query = new RowQuery(verb, new String(table, StandardCharsets.UTF_8), names);
        if (table.length + (from == to ? 0 : command.end(to - 1) - command.start(from)) > KEPT_BYTES) return query;
        known[oldest] = new Known(
                verb,
                table,
                IntStream.range(from, to).mapToObj(command::argument).toArray(byte[][]::new),
                query);
        oldest = (oldest + 1) % KEPT;
        return query;
    }

    private static boolean is(byte[] word, byte[] bytes, int from, int to) {
        return Arrays.equals(word, 0, word.length, bytes, from, to);
    }
}
