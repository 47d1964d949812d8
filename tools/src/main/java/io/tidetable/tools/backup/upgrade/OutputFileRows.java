package io.tidetable.tools.backup.upgrade;

import io.tidetable.client.EventBatch;
import io.tidetable.client.OutputRecord;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Schema;
import io.tidetable.client.json.EventJson;
import io.tidetable.wire.Reply;
import io.tidetable.wire.catalog.Outputs;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;

/**
 * Makes the rows of an {@link Outputs output's log} from its {@link io.tidetable.tools.backup.BackupOutputs file}, which is all that a backup of the fifth
 * release has of it. The records get new numbers, so no cursor of the cluster that was backed up fits them.
 */
public final class OutputFileRows {
    private static final Pattern RECORD = Pattern.compile("\\{\"epoch\":(\\d{1,18}),\"time\":(\\d{1,18}),\"record\":");
    private static final int CHUNK_BYTES = 16 << 10;

    private final EventJson json = EventJson.ignoringUnknown(_ -> {});
    private final List<Shard> shards =
            IntStream.range(0, Outputs.SHARDS).mapToObj(Shard::new).toList();
    private final EventBatch packed;
    private final BiConsumer<byte[], byte[]> keyAndRow;

    private OutputFileRows(Schema output, BiConsumer<byte[], byte[]> keyAndRow) {
        packed = new EventBatch(output);
        this.keyAndRow = keyAndRow;
    }

    /** @param remark hears of records that cannot be read. They are no reason to leave the tables unrestored. */
    public static void read(Path file, Schema output, BiConsumer<byte[], byte[]> keyAndRow, Consumer<String> remark) {
        var rows = new OutputFileRows(output, keyAndRow);
        long unread = 0;
        // That charset keeps the bytes as they are.
        try (var in = new BufferedReader(
                new InputStreamReader(new GZIPInputStream(Files.newInputStream(file)), StandardCharsets.ISO_8859_1))) {
            for (String line; (line = in.readLine()) != null; )
                if (!line.startsWith("{\"missed\":") && !rows.add(line)) unread++;
        } catch (IOException e) {
            remark.accept(file + " cannot be read to its end, so its later records will not reach Kafka: " + e);
        }
        if (unread > 0)
            remark.accept(unread + " lines of " + file + " are no records of that output, and will not reach Kafka");
        rows.shards.forEach(Shard::end);
    }

    private boolean add(String line) {
        Matcher start = RECORD.matcher(line);
        if (!start.lookingAt() || !line.endsWith("}")) return false;
        packed.clear();
        try {
            json.add(line.getBytes(StandardCharsets.ISO_8859_1), start.end(), line.length() - 1, packed);
        } catch (RefusedException _) {
            return false;
        }
        var one =
                new Reply.OutputBatch(Long.parseLong(start.group(1)), Long.parseLong(start.group(2)), packed.toBytes());
        shards.get(OutputRecord.of(packed.source(), one).getFirst().shard()).add(one);
        return true;
    }

    private final class Shard {
        private final int number;
        private final ByteArrayOutputStream records = new ByteArrayOutputStream();
        private Outputs.Chunk head = Outputs.Chunk.EMPTY_HEAD;
        private long epoch;
        private long timeMillis;
        private int count;

        Shard(int number) {
            this.number = number;
        }

        void add(Reply.OutputBatch one) {
            if (one.epoch() != epoch || records.size() >= CHUNK_BYTES) endChunk();
            epoch = one.epoch();
            timeMillis = one.timeMillis();
            records.writeBytes(one.records());
            count++;
        }

        void end() {
            endChunk();
            keyAndRow.accept(Outputs.headKey(number), head.toRow());
        }

        private void endChunk() {
            if (count == 0) return;
            var chunk = new Outputs.Chunk(
                    head.number(), epoch, timeMillis, head.first(), head.previousEpoch(), records.toByteArray());
            keyAndRow.accept(Outputs.chunkKey(number, head.number()), chunk.toRow());
            head = new Outputs.Chunk(head.number() + 1, 0, 0, head.first() + count, epoch, new byte[0]);
            records.reset();
            count = 0;
        }
    }
}
