package io.tidetable.peer.load;

import io.tidetable.bench.drive.RunClock;
import io.tidetable.bench.load.Events;
import io.tidetable.bench.load.Plan;
import io.tidetable.bench.load.Schedule;
import io.tidetable.bench.load.Side;
import io.tidetable.bench.load.Workload;
import io.tidetable.peer.Input;
import io.tidetable.peer.Input.Kind;
import io.tidetable.peer.Row;
import io.tidetable.peer.Shards;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;

/** One stream's connection to a source of the Flink job. */
final class Producer implements AutoCloseable {
    /** The time that frames carry once all rows are loaded. Events have wall-clock times, far above it. */
    static final long LOADED = 1;

    private static final long BATCH_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;
    private static final int FRAME_BYTES = 256 << 10;

    private final Workload workload;
    private final int stream;
    private final Socket socket;
    private final ByteBuffer frame = ByteBuffer.allocate(FRAME_BYTES).position(HEADER_BYTES);
    private long through;

    Producer(Workload workload, Shards shards, int stream) throws IOException {
        this.workload = workload;
        this.stream = stream;
        socket = new Socket(InetAddress.getLoopbackAddress(), shards.eventPort(stream % shards.count()));
        socket.setTcpNoDelay(true);
    }

    long preload() throws IOException {
        Plan plan = workload.plan();
        ByteBuffer model = ByteBuffer.allocate(Row.MODEL_SIZE * Float.BYTES).order(Row.ORDER);
        for (int viewer = stream;
                viewer < plan.keys().viewers();
                viewer += plan.clients().streams()) {
            for (int i = 0; i < Row.MODEL_SIZE; i++)
                model.putFloat(i * Float.BYTES, workload.firstModelElement(viewer, i));
            add(Input.of(Kind.VIEWER_IMPORT, Side.VIEWERS.key(viewer), model.array()));
        }
        for (int video = stream;
                video < plan.keys().videos();
                video += plan.clients().streams())
            add(Input.of(Kind.VIDEO_IMPORT, Side.VIDEOS.key(video), Input.NO_TAIL));
        flush(LOADED);
        return LOADED;
    }

    /** Sends what is due every few milliseconds, until all is sent. Returns how many events that was. */
    long sendEvents(RunClock clock, long startMillis) throws IOException, InterruptedException {
        Schedule schedule = workload.plan().eventSchedule();
        Events events = new Events();
        long sent = 0;
        for (long wake = BATCH_NANOS * stream / workload.plan().clients().streams();
                sent < schedule.total();
                wake += BATCH_NANOS) {
            clock.sleepUntil(wake);
            for (long due = schedule.dueBefore(wake); sent < due; sent += events.count) {
                workload.events(stream, sent, due, startMillis, events);
                for (int i = 0; i < events.count; i++) {
                    byte[] video = Input.bytes(Side.VIDEOS.key(events.video[i]));
                    add(Input.of(
                            Kind.EVENT,
                            Side.VIEWERS.key(events.viewer[i]),
                            video,
                            events.type[i],
                            events.watchMillis[i],
                            events.timestamp[i]));
                }
            }
            flush(startMillis + wake / 1_000_000);
        }
        flush(startMillis + workload.plan().totalSeconds() * 1000L + 1);
        return sent;
    }

    private void add(byte[] record) throws IOException {
        if (frame.remaining() < Short.BYTES + record.length) flush(through);
        frame.putShort((short) record.length).put(record);
    }

    /** Sends the frame, and says that nothing from before that time will follow. */
    void flush(long time) throws IOException {
        through = time;
        frame.putLong(0, time).putInt(Long.BYTES, frame.position() - HEADER_BYTES);
        socket.getOutputStream().write(frame.array(), 0, frame.position());
        frame.position(HEADER_BYTES);
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
