package io.tidetable.kafka.time;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tidetable.client.Times;
import io.tidetable.client.Values;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A time type of Avro, Kafka Connect or Debezium. A field gets its value as a count in the unit that the field's name gives, and a
 * finer part is cut off.
 *
 * @param unit what a number of this type counts
 */
public record TimeType(Kind kind, TimeUnit unit) {
    /** A timestamp and a date count from 1970, and a time of day from midnight. */
    public enum Kind {
        TIMESTAMP,
        DATE,
        TIME_OF_DAY,
        DURATION
    }

    private static final int MAX_TEXT_CHARS = 100;

    /** @param logicalType as Avro's specification names it */
    public static Optional<TimeType> ofAvro(String logicalType) {
        return switch (logicalType) {
            case "timestamp-millis", "local-timestamp-millis" -> of(Kind.TIMESTAMP, MILLISECONDS);
            case "timestamp-micros", "local-timestamp-micros" -> of(Kind.TIMESTAMP, MICROSECONDS);
            case "timestamp-nanos", "local-timestamp-nanos" -> of(Kind.TIMESTAMP, NANOSECONDS);
            case "date" -> of(Kind.DATE, DAYS);
            case "time-millis" -> of(Kind.TIME_OF_DAY, MILLISECONDS);
            case "time-micros" -> of(Kind.TIME_OF_DAY, MICROSECONDS);
            default -> Optional.empty();
        };
    }

    /** @param name that of a schema in Kafka Connect. Connect and Debezium mean the same by Timestamp, Date and Time. */
    public static Optional<TimeType> ofConnect(@Nullable String name) {
        int dot = name == null ? -1 : name.lastIndexOf('.');
        if (name == null
                || !(name.startsWith("io.debezium.time.") || name.startsWith("org.apache.kafka.connect.data.")))
            return Optional.empty();
        return switch (name.substring(dot + 1)) {
            case "Timestamp", "ZonedTimestamp", "IsoTimestamp" -> of(Kind.TIMESTAMP, MILLISECONDS);
            case "MicroTimestamp" -> of(Kind.TIMESTAMP, MICROSECONDS);
            case "NanoTimestamp" -> of(Kind.TIMESTAMP, NANOSECONDS);
            case "Date", "IsoDate" -> of(Kind.DATE, DAYS);
            case "Time", "ZonedTime", "IsoTime" -> of(Kind.TIME_OF_DAY, MILLISECONDS);
            case "MicroTime" -> of(Kind.TIME_OF_DAY, MICROSECONDS);
            case "NanoTime" -> of(Kind.TIME_OF_DAY, NANOSECONDS);
            case "MicroDuration", "Interval" -> of(Kind.DURATION, MICROSECONDS);
            case "NanoDuration" -> of(Kind.DURATION, NANOSECONDS);
            default -> Optional.empty();
        };
    }

    private static Optional<TimeType> of(Kind kind, TimeUnit unit) {
        return Optional.of(new TimeType(kind, unit));
    }

    /** A date stays a count of days, unless the field's name says that it is a time or names a unit. */
    public Conversion into(Catalog.Field field) {
        boolean inDays = kind == Kind.DATE && !Times.isTime(field.name()) && !Times.namesUnit(field.name());
        return new Conversion(this, field, inDays ? DAYS : TimeUnit.of(Times.unitOf(field.name())));
    }

    /** Turns the values of one type into those of one field. Its methods refuse a value that the field cannot hold. */
    public record Conversion(TimeType from, Catalog.Field field, TimeUnit unit) {
        public long ofCount(long count) {
            return convert(count, from.unit);
        }

        /** Some producers write a count as a real. */
        public long ofReal(double count) {
            if (!(Math.abs(count) < 0x1p63)) throw Values.wrongType(field, "the time " + count);
            return ofCount((long) count);
        }

        /** Whether a time that comes as text is for {@link #ofText}. Any other field takes the text as it is. */
        public boolean parsesText() {
            return field.type() == FieldType.INTEGER || field.type() == FieldType.DOUBLE;
        }

        /** @param text in ISO 8601 */
        public long ofText(String text) {
            try {
                return switch (from.kind) {
                    case TIMESTAMP -> {
                        OffsetDateTime time = OffsetDateTime.parse(text);
                        yield ofSeconds(time.toEpochSecond(), time.getNano());
                    }
                    case DATE ->
                        convert(
                                LocalDate.parse(text, DateTimeFormatter.ISO_DATE)
                                        .toEpochDay(),
                                DAYS);
                    case TIME_OF_DAY ->
                        convert(
                                OffsetTime.parse(text)
                                        .withOffsetSameInstant(ZoneOffset.UTC)
                                        .toLocalTime()
                                        .toNanoOfDay(),
                                NANOSECONDS);
                    // Debezium always writes years and months. They have no fixed length, so only zeros can be read.
                    case DURATION ->
                        convert(Duration.parse(text.replace("P0Y0M", "P")).toNanos(), NANOSECONDS);
                };
            } catch (DateTimeException | ArithmeticException e) {
                String shown = text.substring(0, Math.min(text.length(), MAX_TEXT_CHARS));
                throw Values.wrongType(field, "'" + shown + "', which is no time, or no duration of a fixed length");
            }
        }

        public long ofSeconds(long seconds, long nanos) {
            try {
                return Math.addExact(convert(seconds, SECONDS), convert(nanos, NANOSECONDS));
            } catch (ArithmeticException e) {
                throw tooLarge();
            }
        }

        private long convert(long count, TimeUnit given) {
            long givenNanos = given.toNanos(1), wantedNanos = unit.toNanos(1);
            // A moment belongs to the unit in which it lies, also before 1970. A negative length only loses digits.
            if (givenNanos < wantedNanos)
                return from.kind == Kind.TIMESTAMP
                        ? Math.floorDiv(count, wantedNanos / givenNanos)
                        : count / (wantedNanos / givenNanos);
            try {
                return Math.multiplyExact(count, givenNanos / wantedNanos);
            } catch (ArithmeticException e) {
                throw tooLarge();
            }
        }

        private RuntimeException tooLarge() {
            return Values.wrongType(field, "a time that is too large for the field's unit");
        }
    }
}
