package io.tidetable.kafka.common;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.HashMap;
import java.util.Map;

/** Where the partitions of a topic start, the first time that a source reads it or when an operator says so. */
public sealed interface Start {
    record Earliest() implements Start {}

    record Latest() implements Start {}

    record Time(Instant time) implements Start {}

    /** A partition that is not named starts at its earliest. */
    record Offsets(Map<Integer, Long> byPartition) implements Start {}

    static Start parse(String text) {
        if (text.equals("earliest")) return new Earliest();
        if (text.equals("latest")) return new Latest();
        try {
            if (text.contains("T")) return new Time(OffsetDateTime.parse(text).toInstant());
            Map<Integer, Long> offsets = new HashMap<>();
            for (String pair : text.split(",", -1)) {
                String[] numbers = pair.strip().split(":", -1);
                if (numbers.length != 2) throw new NumberFormatException();
                int partition = Integer.parseInt(numbers[0]);
                long offset = Long.parseLong(numbers[1]);
                if (partition < 0 || offset < 0 || offsets.put(partition, offset) != null)
                    throw new NumberFormatException();
            }
            return new Offsets(offsets);
        } catch (DateTimeParseException | NumberFormatException e) {
            throw new IllegalArgumentException(
                    "start is earliest, latest, a time such as 2027-01-05T12:00:00Z, or offsets such as 0:120,1:97; not '"
                            + text + "'",
                    e);
        }
    }
}
