package io.tidetable.peer.job;

import io.lettuce.core.RedisClient;
import io.lettuce.core.api.async.RedisAsyncCommands;
import io.lettuce.core.codec.ByteArrayCodec;
import io.lettuce.core.output.StatusOutput;
import io.lettuce.core.protocol.CommandArgs;
import io.lettuce.core.protocol.CommandType;
import io.tidetable.bench.load.Side;
import io.tidetable.peer.Input;
import io.tidetable.peer.Row;
import io.tidetable.peer.Shards;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Writes a row to Valkey one interval after its first change, with all its changes since. So a key is written at most once
 * an interval, and the writes are an even flow: one burst each interval would hold up the reads.
 */
final class WriteBehind implements AutoCloseable {
    private static final long HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    /** One MSET is one fsync, but reads wait for all of it. */
    private static final int ROWS_PER_WRITE = 2000;

    private static final int WRITES_IN_FLIGHT = 2;
    /** Past this many, the task waits for Valkey, which pushes back on the producers. */
    private static final int MOST_WAITING_ROWS = 400_000;

    /** When it falls due, the rows up to that count are written, and the watermark then holds in Valkey. */
    private record Mark(long dueNanos, long rows, long watermark) {}

    private final RedisClient client = Shards.client();
    private final RedisAsyncCommands<byte[], byte[]> valkey;
    private final byte[] progressKey;
    private final Map<String, byte[]> waiting = new LinkedHashMap<>();
    private final Deque<Mark> marks = new ArrayDeque<>();
    private final Semaphore room = new Semaphore(WRITES_IN_FLIGHT);
    private volatile @Nullable Throwable failure;
    private long written;
    private long watermark;
    private long progress;

    WriteBehind(Shards shards, int shard, Side side) {
        valkey = shards.connect(client, shard).async();
        progressKey = Shards.progressKey(side);
    }

    void changed(String key, byte[] row) {
        waiting.put(key, row);
        if (waiting.size() <= MOST_WAITING_ROWS) return;
        room.acquireUninterruptibly();
        write(ROWS_PER_WRITE);
    }

    void reached(long watermark) {
        this.watermark = watermark;
    }

    void writeDue() {
        if (failure != null) throw new IllegalStateException("Valkey did not take a write", failure);
        long now = System.nanoTime();
        marks.addLast(new Mark(now + HOLD_NANOS, written + waiting.size(), watermark));
        while (marks.getFirst().dueNanos <= now && room.tryAcquire()) {
            long upTo = written;
            while (marks.getFirst().dueNanos <= now) {
                upTo = Math.clamp(marks.getFirst().rows, written, written + ROWS_PER_WRITE);
                if (upTo < marks.getFirst().rows) break;
                progress = marks.removeFirst().watermark;
            }
            write(upTo - written);
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The callback records a failure.
    private void write(long rows) {
        var arguments = new CommandArgs<>(ByteArrayCodec.INSTANCE);
        var oldest = waiting.entrySet().iterator();
        for (int i = 0; i < rows; i++) {
            Map.Entry<String, byte[]> row = oldest.next();
            arguments.add(Input.bytes(row.getKey())).add(Row.pack(row.getValue()));
            oldest.remove();
        }
        written += rows;
        arguments.add(progressKey).add(progress);
        valkey.dispatch(CommandType.MSET, new StatusOutput<>(ByteArrayCodec.INSTANCE), arguments)
                .whenComplete((_, error) -> {
                    if (error != null) failure = error;
                    room.release();
                });
    }

    @Override
    public void close() {
        client.close();
    }
}
