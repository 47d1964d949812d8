package io.tidetable.wire.names;

import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** What a field's name says. A catalog has no type for times, so the name tells whether a field is one, and in which unit. */
public final class FieldNames {
    private static final Pattern WORD_BREAK = Pattern.compile("[_.]|(?<=[a-z])(?=[A-Z])");
    private static final Pattern PUNCTUATION = Pattern.compile("[^\\p{L}\\p{N}]");
    private static final Set<String> TIME_WORDS =
            Set.of("ts", "time", "timestamp", "datetime", "at", "created", "updated");

    private FieldNames() {}

    /** Whether the name has a word such as "at" or "time". */
    public static boolean isTime(String name) {
        return WORD_BREAK.splitAsStream(name).anyMatch(word -> TIME_WORDS.contains(word.toLowerCase(Locale.ROOT)));
    }

    /** Whether the name ends in a unit, such as "ms". */
    public static boolean namesUnit(String name) {
        return namedUnit(name).isPresent();
    }

    public static boolean speaksOfTime(String name) {
        return isTime(name) || namesUnit(name);
    }

    public static ChronoUnit unitOf(String name) {
        return namedUnit(name).orElse(ChronoUnit.MILLIS);
    }

    /** The name without its case and punctuation, which is the same for "tip_cents", "tipCents" and "tip.cents". */
    public static String letters(String name) {
        return PUNCTUATION.matcher(name).replaceAll("").toLowerCase(Locale.ROOT);
    }

    private static Optional<ChronoUnit> namedUnit(String name) {
        String[] words = WORD_BREAK.split(name, -1);
        return switch (words[words.length - 1].toLowerCase(Locale.ROOT)) {
            case "s", "sec", "secs", "seconds" -> Optional.of(ChronoUnit.SECONDS);
            case "ms", "millis" -> Optional.of(ChronoUnit.MILLIS);
            case "us", "micros" -> Optional.of(ChronoUnit.MICROS);
            case "ns", "nanos" -> Optional.of(ChronoUnit.NANOS);
            default -> Optional.empty();
        };
    }
}
