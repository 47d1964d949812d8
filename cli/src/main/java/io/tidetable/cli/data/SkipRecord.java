package io.tidetable.cli.data;

import com.dynatrace.hash4j.hashing.Hashing;
import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.Schema;
import io.tidetable.client.Tidetable;
import io.tidetable.wire.Limits;
import java.io.IOException;
import java.nio.charset.StandardCharsets;

/**
 * The cluster's record of where runs of {@code ingest} left lines out of a stream. An offset counts events, so a run
 * that skips other lines than an earlier one would go on from the wrong line: it would lose some, and apply others twice.
 *
 * <p>The record is the offset of a second stream, which has no events. Each skip moves it on by a hash of the skip's
 * place, so the record of a file that has grown is one of the running sums over that file's skips.
 */
final class SkipRecord {
    private static final String SUFFIX = "+skipped";

    private final Tidetable client;
    private final Schema source;
    private final String name;
    private final long recorded;

    SkipRecord(Tidetable client, Schema source, String stream) {
        this.client = client;
        this.source = source;
        name = stream + SUFFIX;
        boolean possible = name.getBytes(StandardCharsets.UTF_8).length <= Limits.STREAM_NAME_BYTES;
        recorded = possible ? Futures.await(client.position(source.name(), name)) : 0;
    }

    /**
     * Whether the record shows that this run's first events are the committed ones. It cannot if this run skips lines
     * among them and there is no record, since earlier releases kept none.
     *
     * @param skips for each line that this run leaves out, the number of events before it
     * @throws IOException if an earlier run skipped other lines
     */
    boolean vouchesFor(long[] skips, long committed) throws IOException {
        int known = 0;
        long sum = 0;
        while (sum < recorded && known < skips.length) sum += weight(skips[known++]);
        boolean agrees = committed == 0 || known == skips.length || skips[known] >= committed;
        if (sum != recorded || (!agrees && recorded > 0))
            throw new IOException("an earlier run of this input skipped other lines or had other --quotes, so this one"
                    + " would lose some lines and apply others twice. Nothing was sent. Use the options of that run,"
                    + " and ingest the lines that it skipped from a file of their own.");
        return agrees;
    }

    /** Skips after the last event shift no offset, so a later run is free to take those lines. */
    void add(long[] skips, long events) {
        long sum = 0;
        for (long skip : skips) if (events > 0 && skip < events) sum += weight(skip);
        if (sum > recorded) Futures.await(client.send(name, recorded, sum, new EventBatch(source)));
    }

    private static long weight(long skip) {
        return 1 + (Hashing.xxh3_64().hashLongLongToLong(skip, 0) >>> Integer.SIZE);
    }
}
