package io.tidetable.wire.upgrade;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.batch.BatchKind;
import io.tidetable.wire.batch.KafkaEntry;
import io.tidetable.wire.codec.MalformedException;
import io.tidetable.wire.frame.Resent;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Reads the batches of 0.6.0 and earlier releases, which had no kind. An entry that was no event began with eleven bytes of 0xff and
 * a twelfth that said what it was. Such entries survive in a batch that a stopped cluster had stored, and in dead letters.
 */
public final class ReleasedBatch {
    /** Entries of one kind that follow one another, as a packed batch. */
    public record Run(BatchKind kind, byte[] batch) {}

    /** What a dead letter would hold if this release had made it. */
    public record Letter(String stage, byte[] record) {}

    private static final int PREFIX_BYTES = 12;
    private static final byte REJECTED = -1;
    private static final byte BUNDLE = -2;
    private static final byte DATED_ROW = -3;
    private static final byte RESENT = -4;

    private ReleasedBatch() {}

    /** Only its name told a Kafka stream from others. */
    public static boolean isOfKafka(String stream) {
        return stream.startsWith("kafka:");
    }

    /** The batch's entries in order, each in today's form. One batch could mix rows that had deadlines with rows that had none. */
    public static List<Run> runs(String source, String stream, byte[] batch) {
        if (isOfKafka(stream)) return List.of(kafkaRecords(entries(batch, 0)));
        List<Run> runs = new ArrayList<>();
        var run = new ByteArrayOutputStream();
        BatchKind kind = BatchKind.EVENTS;
        for (byte[] entry : entries(batch, 0)) {
            Run next = convert(source, entry);
            if (next.kind != kind && run.size() > 0) {
                runs.add(new Run(kind, run.toByteArray()));
                run.reset();
            }
            kind = next.kind;
            run.writeBytes(next.batch);
        }
        runs.add(new Run(kind, run.toByteArray()));
        return runs;
    }

    /**
     * Leaves this release's letters as they are, because neither a row nor an event from Kafka can start with a prefix.
     *
     * @param stream the one that brought the letter's record, or empty
     */
    public static Letter letter(String stage, String source, String stream, byte[] record) {
        if (stage.equals(Resent.READING) && isOfKafka(stream) && has(BUNDLE, record))
            return new Letter(Resent.READING_BUNDLE, content(record));
        if (stage.equals(Resent.READING) && isDatedRow(source, record))
            return new Letter(Resent.READING_DATED_ROW, content(record));
        return new Letter(stage, record);
    }

    private static Run convert(String source, byte[] entry) {
        if (isDatedRow(source, entry)) return new Run(BatchKind.DATED_ROWS, Packed.sized(content(entry)));
        if (source.equals(Catalog.LETTER_SOURCE) && has(RESENT, entry)) {
            try {
                return new Run(BatchKind.RESENT_LETTERS, Packed.sized(resent(entry)));
            } catch (MalformedException cutShort) {
                // As an event it is malformed too, and becomes a dead letter.
            }
        }
        return new Run(BatchKind.EVENTS, Packed.sized(entry));
    }

    private static byte[] resent(byte[] entry) {
        var in = new PackedReader(entry, PREFIX_BYTES, entry.length);
        byte[] key = next(entry, in);
        String stage = new String(next(entry, in), StandardCharsets.UTF_8);
        String source = new String(next(entry, in), StandardCharsets.UTF_8);
        List<byte[]> held = entries(entry, in.position());
        if (held.size() == 1 && !stage.equals(Resent.DECODING)) {
            // The letter's own stream is unknown here, and that release took a bundle from any.
            Letter letter = letter(stage, source, "kafka:", held.get(0));
            return Resent.entryOf(key, letter.stage, source, letter.record);
        }
        Run records = kafkaRecords(held);
        return new Resent(key, stage, source, records.kind).toEntry(records.batch);
    }

    private static Run kafkaRecords(List<byte[]> entries) {
        var batch = new ByteArrayOutputStream();
        for (byte[] entry : entries) batch.writeBytes(Packed.sized(kafkaEntry(entry)));
        return new Run(BatchKind.KAFKA_RECORDS, batch.toByteArray());
    }

    private static byte[] kafkaEntry(byte[] entry) {
        if (has(REJECTED, entry)) return KafkaEntry.REJECTED.of(content(entry));
        return has(BUNDLE, entry) ? KafkaEntry.BUNDLE.of(content(entry)) : KafkaEntry.EVENT.of(entry);
    }

    private static boolean isDatedRow(String source, byte[] entry) {
        return Catalog.takes(source, BatchKind.DATED_ROWS) && has(DATED_ROW, entry);
    }

    private static boolean has(byte last, byte[] entry) {
        if (entry.length < PREFIX_BYTES || entry[PREFIX_BYTES - 1] != last) return false;
        for (int at = 0; at < PREFIX_BYTES - 1; at++) if (entry[at] != -1) return false;
        return true;
    }

    private static byte[] content(byte[] entry) {
        return Arrays.copyOfRange(entry, PREFIX_BYTES, entry.length);
    }

    private static List<byte[]> entries(byte[] batch, int from) {
        List<byte[]> entries = new ArrayList<>();
        for (var in = new PackedReader(batch, from, batch.length); in.hasMore(); ) entries.add(next(batch, in));
        return entries;
    }

    private static byte[] next(byte[] bytes, PackedReader in) {
        return Arrays.copyOfRange(bytes, in.skip(in.length()), in.position());
    }
}
