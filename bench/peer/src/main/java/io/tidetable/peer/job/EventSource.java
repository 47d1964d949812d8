package io.tidetable.peer.job;

import io.lettuce.core.RedisClient;
import io.lettuce.core.XReadArgs;
import io.tidetable.peer.Input;
import io.tidetable.peer.Shards;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.flink.streaming.api.functions.source.legacy.RichParallelSourceFunction;
import org.apache.flink.streaming.api.watermark.Watermark;

/**
 * Takes producers' frames from a socket, and moderators' updates from the shard's outbox.
 *
 * <pre>
 * frame: time (8) | bytes (4) | { record length (2) | record }
 * </pre>
 *
 * A frame's time says that its producer has sent everything up to then. The least of them is the watermark.
 */
@SuppressWarnings("deprecation") // The older source interface emits from the socket's thread, with no hand-over queue.
final class EventSource extends RichParallelSourceFunction<byte[]> {
    private static final int POLL_MILLIS = 20;

    private final Shards shards;
    private final List<AtomicLong> producerTimes = new CopyOnWriteArrayList<>();
    private volatile boolean cancelled;

    EventSource(Shards shards) {
        this.shards = shards;
    }

    @Override
    @SuppressWarnings("unchecked") // xread takes an array of a generic type.
    public void run(SourceContext<byte[]> out) throws IOException, InterruptedException {
        int shard = getRuntimeContext().getTaskInfo().getIndexOfThisSubtask();
        try (RedisClient client = Shards.client();
                ServerSocket port = new ServerSocket(shards.eventPort(shard), 0, InetAddress.getLoopbackAddress())) {
            var valkey = shards.connect(client, shard).sync();
            Thread.ofPlatform().daemon().name("accept").start(() -> accept(port, out));
            String seen = "0";
            while (!cancelled) {
                Thread.sleep(POLL_MILLIS);
                // Read before the outbox, so that the watermark also covers the updates acknowledged by then.
                long time =
                        producerTimes.stream().mapToLong(AtomicLong::get).min().orElse(0);
                var updates = valkey.xread(XReadArgs.StreamOffset.from(Input.bytes(Shards.OUTBOX), seen));
                synchronized (out.getCheckpointLock()) {
                    for (var update : updates) update.getBody().values().forEach(out::collect);
                    out.emitWatermark(new Watermark(time));
                }
                if (!updates.isEmpty()) seen = updates.getLast().getId();
            }
        }
    }

    private void accept(ServerSocket port, SourceContext<byte[]> out) {
        try {
            while (!cancelled) {
                Socket socket = port.accept();
                AtomicLong time = new AtomicLong();
                producerTimes.add(time);
                Thread.ofPlatform().daemon().name("Source").start(() -> read(socket, time, out));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void read(Socket socket, AtomicLong time, SourceContext<byte[]> out) {
        try (socket;
                var in = new DataInputStream(new BufferedInputStream(socket.getInputStream()))) {
            while (!cancelled) {
                long through = in.readLong();
                ByteBuffer frame = ByteBuffer.allocate(in.readInt());
                in.readFully(frame.array());
                synchronized (out.getCheckpointLock()) {
                    while (frame.hasRemaining()) {
                        byte[] record = new byte[frame.getShort()];
                        frame.get(record);
                        out.collect(record);
                    }
                }
                time.set(through);
            }
        } catch (EOFException e) {
            producerTimes.remove(time);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void cancel() {
        cancelled = true;
    }
}
