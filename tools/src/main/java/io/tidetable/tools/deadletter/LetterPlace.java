package io.tidetable.tools.deadletter;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.frame.Resent;
import java.util.Comparator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where a dead letter's record stood in the input of its epoch. A stage's letters are numbered in the order of their
 * partition's input. Those that failed before the first shuffle are dealt out over the partitions, so only the stream and
 * offset at the start of their cause give their order.
 *
 * @param stream empty for a stage's letter
 */
record LetterPlace(long epoch, String stream, long offset, long partition, long number) {
    static final Comparator<LetterPlace> ORDER = Comparator.comparingLong(LetterPlace::epoch)
            .thenComparing(LetterPlace::stream)
            .thenComparingLong(LetterPlace::offset)
            .thenComparingLong(LetterPlace::partition)
            .thenComparingLong(LetterPlace::number);

    private static final Pattern KEY = Pattern.compile("(\\d{1,18})-(\\d{1,18})-(\\d{1,18})");
    private static final Pattern READ = Pattern.compile("offset (\\d{1,18}) of stream '(.*?)': ", Pattern.DOTALL);
    private static final Pattern DECODED = Pattern.compile("topic (\\S+), partition (\\d+), offset (\\d{1,18}): ");
    private static final Pattern KAFKA_STREAM =
            Pattern.compile("^(" + Catalog.KAFKA_STREAM_PREFIX + "[^:]+):.*(:\\d+)$");

    static LetterPlace of(String key, String stage, String cause) {
        String stream = "";
        long offset = 0;
        Matcher read = READ.matcher(cause);
        Matcher decoded = DECODED.matcher(cause);
        if (Resent.isReading(stage) && read.lookingAt()) {
            // Down to its topic and partition, so that a Kafka partition's letters of both kinds are in one order.
            stream = KAFKA_STREAM.matcher(read.group(2)).replaceFirst("$1$2");
            offset = number(read, 1);
        } else if (stage.equals(Resent.DECODING) && decoded.lookingAt()) {
            stream = Catalog.KAFKA_STREAM_PREFIX + decoded.group(1) + ":" + decoded.group(2);
            offset = number(decoded, 3);
        }
        Matcher parts = KEY.matcher(key);
        return parts.lookingAt()
                ? new LetterPlace(number(parts, 2), stream, offset, number(parts, 1), number(parts, 3))
                : new LetterPlace(0, stream, offset, 0, 0);
    }

    private static long number(Matcher found, int group) {
        return Long.parseLong(found.group(group));
    }
}
