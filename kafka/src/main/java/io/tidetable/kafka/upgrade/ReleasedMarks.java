package io.tidetable.kafka.upgrade;

import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * What release 0.6.0 kept of a partition beside its position, each number as the offset of a stream without events. They are read
 * until the partition's first batch gives its stream a state. A number that was never stored is 0.
 *
 * @param mark ((offset + 1) * 16 + the position's leader epoch modulo 16) * 56,250 + checksum, of the last record or one shortly before
 * @param epochEnd where the last leader epoch but one ended, in the form of a partition's stream offset
 * @param from one more than the offset from which {@code newestSecond} holds
 * @param newestSecond that of the highest timestamp from there to the marked record
 */
public record ReleasedMarks(long mark, long epochEnd, long from, long newestSecond) {
    public static final ReleasedMarks NONE = new ReleasedMarks(0, 0, 0, 0);

    private static final int EPOCH_TAGS = 16;
    private static final int CHECKSUMS = 56_250;

    public record LastRecord(long offset, int checksum) {}

    /** @param reading the name of the stream of the partition's reading */
    public static CompletableFuture<ReleasedMarks> load(
            String reading, int partition, Function<String, CompletableFuture<Reply.StreamOffset>> streams) {
        List<CompletableFuture<Long>> numbers = Stream.of("mark", "past", "from", "date")
                .map(kind -> streams.apply(reading + "#" + partition + ":" + kind)
                        .thenApply(at -> at.nextOffset() == Request.Produce.CLOSED ? 0 : at.nextOffset()))
                .toList();
        return CompletableFuture.allOf(numbers.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> new ReleasedMarks(
                        numbers.get(0).join(),
                        numbers.get(1).join(),
                        numbers.get(2).join(),
                        numbers.get(3).join()));
    }

    /** The checksum that the release stored for a record with that CRC. */
    public static int narrow(int crc) {
        return Integer.remainderUnsigned(crc, CHECKSUMS);
    }

    /** Empty if none is stored, or if it is from before a change of leader, at which Kafka may have lost that record openly. */
    public Optional<LastRecord> lastRecord(int leaderEpoch, long nextOffset) {
        long tagged = mark / CHECKSUMS;
        long offset = tagged / EPOCH_TAGS - 1;
        return offset >= 0 && offset < nextOffset && tagged % EPOCH_TAGS == Math.floorMod(leaderEpoch, EPOCH_TAGS)
                ? Optional.of(new LastRecord(offset, (int) (mark % CHECKSUMS)))
                : Optional.empty();
    }

    public long datedFrom() {
        return from == 0 ? Long.MAX_VALUE : from - 1;
    }

    public long newestMillis() {
        return Math.min(newestSecond, Long.MAX_VALUE / 1000 - 1) * 1000 + 999;
    }
}
