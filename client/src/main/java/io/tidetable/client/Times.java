package io.tidetable.client;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.names.FieldNames;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * Reads an ISO 8601 time into an integer field, as a count since 1970. A catalog has no type for times, so the field's
 * name tells whether it is one, and in which unit.
 */
public final class Times {
    private static final Pattern DATE = Pattern.compile("[0-9]{4}-[0-9]{2}-[0-9]{2}");
    private static final DateTimeFormatter FORMAT = new DateTimeFormatterBuilder()
            .parseCaseInsensitive()
            .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
            .parseLenient()
            .appendOffset("+HH", "Z")
            .toFormatter(Locale.ROOT)
            .withResolverStyle(ResolverStyle.STRICT);

    private Times() {}

    static boolean startsWithDate(String text) {
        return DATE.matcher(text).lookingAt();
    }

    static long parse(Catalog.Field field, String text) {
        if (!isTime(field.name())) throw refusal(field, text, "its name does not say that it is a time");
        ChronoUnit unit = unitOf(field.name());
        try {
            Instant time =
                    OffsetDateTime.parse(text.replaceFirst(" ", "T"), FORMAT).toInstant();
            if (!time.truncatedTo(unit).equals(time))
                throw refusal(field, text, "it counts " + unit.name().toLowerCase(Locale.ROOT) + ", and this is finer");
            return Duration.between(Instant.EPOCH, time).dividedBy(unit.getDuration());
        } catch (DateTimeException | ArithmeticException e) {
            throw refusal(field, text, "a time must be in range and have its zone, as in 2027-01-31T12:00:00Z");
        }
    }

    /** Whether the field's name has a word such as "at" or "time". */
    public static boolean isTime(String field) {
        return FieldNames.isTime(field);
    }

    /** Whether the field's name ends in a unit, such as "ms". */
    public static boolean namesUnit(String field) {
        return FieldNames.namesUnit(field);
    }

    public static ChronoUnit unitOf(String field) {
        return FieldNames.unitOf(field);
    }

    private static RefusedException refusal(Catalog.Field field, String text, String why) {
        return Values.wrongType(field, UnknownNameException.quote(text) + ": " + why);
    }
}
