package io.tidetable.gateway.resp;

import io.tidetable.gateway.request.Failure;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Refuses Redis's own writes, and shows the TT.UPDATE that does the same. */
final class PlainWrites {
    private static final Set<String> OTHERS = Set.of(
            "HSETNX",
            "HSETEX",
            "HDEL",
            "HGETDEL",
            "HEXPIRE",
            "SET",
            "SETEX",
            "PSETEX",
            "SETNX",
            "MSET",
            "MSETNX",
            "GETSET",
            "GETDEL",
            "APPEND",
            "INCR",
            "INCRBY",
            "INCRBYFLOAT",
            "DECR",
            "DECRBY",
            "EXPIRE",
            "PEXPIRE",
            "EXPIREAT",
            "PERSIST",
            "RENAME",
            "COPY",
            "LPUSH",
            "RPUSH",
            "SADD",
            "ZADD",
            "XADD",
            "FLUSHDB",
            "FLUSHALL");
    private static final Pattern PLAIN_WORD = Pattern.compile("[\\p{L}\\p{N}_.:/@+,=-]+");
    private static final int SHOWN_BYTES = 200;
    private static final int SHOWN_FIELDS = 8;

    private PlainWrites() {}

    /** For any command that the gateway does not run. */
    static Failure refusalOf(Command command) {
        String row = word(command, 0, "TABLE:KEY");
        return switch (command.name()) {
            case "HSET", "HMSET" -> refusal(command, row, edits(command, "SET", "VALUE"));
            case "HINCRBY", "HINCRBYFLOAT" -> refusal(command, row, edits(command, "ADD", "N"));
            case "DEL", "UNLINK" -> refusal(command, row, "DELETE");
            default ->
                OTHERS.contains(command.name())
                        ? refusal(command, "TABLE:KEY", "(SET FIELD VALUE | ADD FIELD N | DELETE)...")
                        : Failure.Kind.INVALID.because("unknown command '" + command.name() + "'");
        };
    }

    private static Failure refusal(Command command, String row, String edits) {
        return Failure.Kind.INVALID.because(command.name()
                + " is refused, because a client that resends it after a lost reply would apply it twice."
                + " With an ID of your own for each update, use: TT.UPDATE " + row + " ID " + edits);
    }

    private static String edits(Command command, String verb, String value) {
        int fields = Math.max(1, command.count() / 2);
        String shown = IntStream.range(0, Math.min(fields, SHOWN_FIELDS))
                .mapToObj(i -> verb + " " + word(command, 2 * i + 1, "FIELD") + " " + word(command, 2 * i + 2, value))
                .collect(Collectors.joining(" "));
        return fields > SHOWN_FIELDS ? shown + " ..." : shown;
    }

    /** People paste the suggestion, so a word that would need quoting is left as a placeholder. */
    private static String word(Command command, int index, String placeholder) {
        if (index >= command.count() || command.argument(index).length > SHOWN_BYTES) return placeholder;
        return PLAIN_WORD.matcher(command.text(index)).matches() ? command.text(index) : placeholder;
    }
}
