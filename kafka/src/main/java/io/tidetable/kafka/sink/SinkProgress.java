package io.tidetable.kafka.sink;

import io.tidetable.client.OutputCursor;
import io.tidetable.client.OutputPage;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Where a sink stands, as its consumer group's offset keeps it. Stored offsets may also list refused records, each after a "!".
 *
 * <pre>
 * [handed over: to-CLUSTER ]CURSOR MISSED[ more][ from CLUSTER][ resent LETTER]
 * </pre>
 *
 * @param missedRecords how many the cursor has passed that the topic lacks, in all the life of the sink and its predecessors
 * @param missedMore whether there may be others, whose number is unknown
 * @param restoredFrom the cluster whose backup the sink's had been restored from when the sink began, or 0
 * @param resentLetter the key of a dead letter whose record has been written, and which may not have been deleted yet; or empty
 */
record SinkProgress(
        OutputCursor cursor, long missedRecords, boolean missedMore, long restoredFrom, String resentLetter) {
    private static final String HANDED_OVER = "handed over: ";
    private static final Pattern HEIR = Pattern.compile(HANDED_OVER + "to-([0-9a-f]{1,16})");
    private static final Pattern SAVED = Pattern.compile("(?:" + HANDED_OVER + "(?:to-[0-9a-f]+ )?)?"
            + "(\\S+) ([0-9]{1,18})( more)?(?: from ([0-9a-f]{1,16}))?(?: !\\S+)*(?: resent (.+))?");

    static SinkProgress at(OutputCursor cursor, long restoredFrom) {
        return new SinkProgress(cursor, 0, false, restoredFrom, "");
    }

    /** Empty for an offset that has no cursor, as when Kafka's tools have reset the group. */
    static Optional<SinkProgress> parse(@Nullable OffsetAndMetadata committed) {
        Matcher saved = SAVED.matcher(committed == null ? "" : committed.metadata());
        if (committed == null || !saved.matches()) return Optional.empty();
        // A stored handover that names no heir has not kept the count.
        boolean lostCount = isHandedOver(committed) && heir(committed).isEmpty();
        return Optional.of(new SinkProgress(
                OutputCursor.parse(saved.group(1)),
                Long.parseLong(saved.group(2)),
                saved.group(3) != null || lostCount,
                saved.group(4) == null ? 0 : Long.parseUnsignedLong(saved.group(4), 16),
                Objects.requireNonNullElse(saved.group(5), "")));
    }

    SinkProgress after(OutputPage page) {
        OptionalLong gap = page.missed().map(OutputPage.Missed::records).orElse(OptionalLong.of(0));
        return new SinkProgress(
                page.next(), missedRecords + gap.orElse(0), missedMore || gap.isEmpty(), restoredFrom, "");
    }

    /** The same count of missed records, for another cluster's sink. */
    SinkProgress movedTo(OutputCursor other, long itsRestoredFrom) {
        return new SinkProgress(other, missedRecords, missedMore, itsRestoredFrom, "");
    }

    boolean hasMissed() {
        return missedRecords > 0 || missedMore;
    }

    SinkProgress withOneMissed() {
        return new SinkProgress(cursor, missedRecords + 1, missedMore, restoredFrom, resentLetter);
    }

    SinkProgress withOneFound() {
        return new SinkProgress(cursor, Math.max(0, missedRecords - 1), missedMore, restoredFrom, resentLetter);
    }

    /** For the transaction that writes that dead letter's record. */
    SinkProgress ending(String letter) {
        return new SinkProgress(cursor, missedRecords, missedMore, restoredFrom, letter);
    }

    /** Whether another cluster's sink has taken the topic over, so that the group's own sink may not go on from that offset. */
    static boolean isHandedOver(OffsetAndMetadata committed) {
        return committed.metadata().startsWith(HANDED_OVER);
    }

    /** The cluster whose sink has done so. */
    static OptionalLong heir(OffsetAndMetadata committed) {
        Matcher heir = HEIR.matcher(committed.metadata());
        return heir.lookingAt() ? OptionalLong.of(Long.parseUnsignedLong(heir.group(1), 16)) : OptionalLong.empty();
    }

    /** For a group that has no cursor. */
    static OffsetAndMetadata onlyHandedTo(long heir) {
        return new OffsetAndMetadata(0, HANDED_OVER + "to-%x".formatted(heir));
    }

    OffsetAndMetadata handedTo(long heir) {
        return new OffsetAndMetadata(
                cursor.completeEpoch(),
                onlyHandedTo(heir).metadata() + " " + toOffset().metadata());
    }

    OffsetAndMetadata toOffset() {
        return new OffsetAndMetadata(
                cursor.completeEpoch(),
                cursor + " " + missedRecords + (missedMore ? " more" : "")
                        + (restoredFrom == 0 ? "" : " from %x".formatted(restoredFrom))
                        + (resentLetter.isEmpty() ? "" : " resent " + resentLetter));
    }
}
