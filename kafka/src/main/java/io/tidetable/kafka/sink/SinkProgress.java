package io.tidetable.kafka.sink;

import io.tidetable.client.OutputCursor;
import io.tidetable.client.OutputPage;
import io.tidetable.client.OutputRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Where a sink stands, as its consumer group's offset keeps it.
 *
 * @param missedRecords how many were dropped before they were written, in all the sink's life
 * @param missedMore whether there were others, whose number is unknown
 * @param restoredFrom the cluster whose backup the sink's had been restored from when the sink began, or 0
 * @param resentLetter the key of a dead letter whose record has been written, and which may not have been deleted yet; or empty
 * @param refused the newest records that became dead letters and have not been resent. A backup may have such a record, and lack its letter.
 */
record SinkProgress(
        OutputCursor cursor,
        long missedRecords,
        boolean missedMore,
        long restoredFrom,
        String resentLetter,
        List<PassedRecord> refused) {
    /** By default the brokers keep 4,096 characters with an offset. */
    static final int MAX_REFUSED = 100;

    private static final String HANDED_OVER = "handed over: ";
    private static final Pattern SAVED =
            Pattern.compile("(?:" + HANDED_OVER + ")?(\\S+) ([0-9]{1,18})( more)?(?: from ([0-9a-f]{1,16}))?((?: !"
                    + PassedRecord.FORM + ")*)(?: resent (.+))?");
    private static final Pattern REFUSED = Pattern.compile(PassedRecord.FORM);

    static SinkProgress at(OutputCursor cursor, long restoredFrom) {
        return new SinkProgress(cursor, 0, false, restoredFrom, "", List.of());
    }

    /** Empty for an offset that no sink committed, as when Kafka's tools have reset the group. */
    static Optional<SinkProgress> parse(@Nullable OffsetAndMetadata committed) {
        Matcher saved = SAVED.matcher(committed == null ? "" : committed.metadata());
        if (!saved.matches()) return Optional.empty();
        return Optional.of(new SinkProgress(
                OutputCursor.parse(saved.group(1)),
                Long.parseLong(saved.group(2)),
                saved.group(3) != null,
                saved.group(4) == null ? 0 : Long.parseUnsignedLong(saved.group(4), 16),
                Objects.requireNonNullElse(saved.group(6), ""),
                REFUSED.matcher(saved.group(5))
                        .results()
                        .map(each -> PassedRecord.parse(each.group()))
                        .toList()));
    }

    SinkProgress after(OutputPage page) {
        OptionalLong gap = page.missed().map(OutputPage.Missed::records).orElse(OptionalLong.of(0));
        return new SinkProgress(
                page.next(), missedRecords + gap.orElse(0), missedMore || gap.isEmpty(), restoredFrom, "", refused);
    }

    SinkProgress withLetterOf(OutputRecord record, long letterEpoch) {
        List<PassedRecord> newest = new ArrayList<>(refused);
        newest.add(new PassedRecord(RefusedRecord.of(record), letterEpoch));
        if (newest.size() > MAX_REFUSED) newest.removeFirst();
        return new SinkProgress(cursor, missedRecords + 1, missedMore, restoredFrom, resentLetter, List.copyOf(newest));
    }

    SinkProgress afterResending(String letter, OutputRecord record) {
        List<PassedRecord> left = new ArrayList<>(refused);
        // Of equal records the newest goes, since a backup is likeliest to lack its letter.
        int newest = refused.stream().map(PassedRecord::record).toList().lastIndexOf(RefusedRecord.of(record));
        if (newest >= 0) left.remove(newest);
        return new SinkProgress(
                cursor, Math.max(0, missedRecords - 1), missedMore, restoredFrom, letter, List.copyOf(left));
    }

    /** Whether the sink of a restored cluster has taken the topic over, so that the group's own sink may not go on from that offset. */
    static boolean isHandedOver(OffsetAndMetadata committed) {
        return committed.metadata().startsWith(HANDED_OVER);
    }

    OffsetAndMetadata toHandedOverOffset() {
        return new OffsetAndMetadata(
                cursor.completeEpoch(), HANDED_OVER + toOffset().metadata());
    }

    OffsetAndMetadata toOffset() {
        return new OffsetAndMetadata(
                cursor.completeEpoch(),
                cursor + " " + missedRecords + (missedMore ? " more" : "")
                        + (restoredFrom == 0 ? "" : " from %x".formatted(restoredFrom))
                        + refused.stream().map(each -> " !" + each).collect(Collectors.joining())
                        + (resentLetter.isEmpty() ? "" : " resent " + resentLetter));
    }
}
