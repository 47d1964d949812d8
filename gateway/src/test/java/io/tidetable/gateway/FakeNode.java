package io.tidetable.gateway;

import io.tidetable.client.HomeNode;
import io.tidetable.client.RowKey;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.ReadOptions;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;
import io.tidetable.wire.Status;
import io.tidetable.wire.codec.Varint;
import io.tidetable.wire.frame.ReadList;
import io.tidetable.wire.frame.RowList;
import io.tidetable.wire.jobs.JobDirectory;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** A one-node cluster that speaks the client protocol, commits every write at once, and misbehaves on request. */
public final class FakeNode implements AutoCloseable {
    public static final long CLUSTER = 42;
    private static final Catalog.Field VIEWS = field("views", FieldType.INTEGER, 0);
    public static final Catalog CATALOG = new Catalog(
            1,
            List.of(
                    new Catalog.Table(Catalog.DEAD_LETTERS, List.of(field("cause", FieldType.STRING, 100)), 0),
                    new Catalog.Table(
                            "viewers",
                            List.of(
                                    VIEWS,
                                    field("banned", FieldType.BOOLEAN, 0),
                                    field("note", FieldType.STRING, 500_000),
                                    field("sketch", FieldType.BYTES, 16),
                                    field("model", FieldType.FLOATS, 2)),
                            0)),
            List.of(new Catalog.Source("events", List.of(field("viewer", FieldType.STRING, 1024), VIEWS), true)));

    /** A request, and the account that it came under. */
    public record Received(String account, Request request) {}

    private final ServerSocket server = new ServerSocket(0, 100, InetAddress.getLoopbackAddress());
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final List<Received> received = Collections.synchronizedList(new ArrayList<>());
    private final Map<RowKey, byte[][]> rows = new HashMap<>();
    private final Map<Long, Map.Entry<byte[], Long>> updates = new HashMap<>();
    private final Map<String, Long> offsets = new HashMap<>();
    private long epoch = 1;

    public volatile boolean stale;
    public volatile boolean ownsPartition = true;
    public volatile Catalog catalog = CATALOG;
    public volatile JobDirectory jobs = JobDirectory.EMPTY;

    /** Whether it is cut off, and so refuses what {@code WitnessGate} does. */
    public volatile boolean cutOff;

    /** As if the port were in another node, which has its quorum. */
    public volatile boolean cutOffAsOwner;

    public volatile Status status = Statuses.healthy(address());

    /** Answers in place of the node where it gives a reply. It may block, which delays only that request. */
    public volatile Function<Request, Reply> interceptor = _ -> null;

    /** Answers reads without the socket where it gives a row. */
    public volatile Function<Request.Read, Reply.Row> atHome = _ -> null;

    public FakeNode() throws IOException {
        var _ = threads.submit(() -> {
            while (true) {
                Socket socket = server.accept();
                var _ = threads.submit(() -> serve(socket));
            }
        });
    }

    public void refuseUpdatesAfterAnUnknownOutcome() {
        AtomicInteger tries = new AtomicInteger();
        interceptor = request -> !(request instanceof Request.Update)
                ? null
                : tries.getAndIncrement() == 0
                        ? new Reply.Unknown(request.id(), "a follower is gone")
                        : new Reply.Refused(request.id(), Refusal.INVALID, "no");
    }

    public String address() {
        return "127.0.0.1:" + server.getLocalPort();
    }

    public HomeNode home() {
        return new HomeNode(
                address(),
                read -> read instanceof Request.ReadRows listed
                        ? answerEach(listed, atHome::apply)
                        : atHome.apply((Request.Read) read),
                () -> cutOff ? Duration.ofMinutes(1) : Duration.ZERO,
                () -> 0,
                () -> jobs);
    }

    public List<Received> received() {
        return List.copyOf(received);
    }

    public <T extends Request> List<T> received(Class<T> type) {
        return received().stream()
                .map(Received::request)
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }

    @Override
    public void close() throws IOException {
        server.close();
        threads.shutdownNow();
    }

    private Void serve(Socket socket) throws IOException {
        try (socket) {
            socket.setTcpNoDelay(true);
            DataInputStream in = new DataInputStream(socket.getInputStream());
            DataOutputStream out = new DataOutputStream(socket.getOutputStream());
            in.readInt();
            String account = "";
            while (true) {
                Request request = Request.CODEC.decode(in.readNBytes(in.readInt()));
                if (request instanceof Request.Hello hello) account = hello.account();
                received.add(new Received(account, request));
                String asker = account;
                var _ = threads.submit(() -> {
                    byte[] reply = Reply.CODEC.encode(
                            request instanceof Request.ReadRows listed
                                    ? answerEach(listed, read -> {
                                        received.add(new Received(asker, read));
                                        return reply(read);
                                    })
                                    : reply(request));
                    synchronized (out) {
                        out.write(ByteBuffer.allocate(4 + reply.length)
                                .putInt(reply.length)
                                .put(reply)
                                .array());
                    }
                    return null;
                });
            }
        }
    }

    private Reply reply(Request request) {
        return (cutOff || cutOffAsOwner) && needsLease(request)
                ? new Reply.Refused(request.id(), Refusal.UNAVAILABLE, "this node is cut off")
                : Objects.requireNonNullElseGet(interceptor.apply(request), () -> answer(request));
    }

    private static boolean needsLease(Request request) {
        return switch (request) {
            case Request.Read read -> read.options().pooled() || read.options().updates() == ReadOptions.Updates.OWN;
            case Request.Query query -> query.needsLease();
            default -> false;
        };
    }

    /** Tests see each of the listed reads as a read of its own. Any reply but a row declines it. */
    private static Reply answerEach(Request.ReadRows listed, Function<Request.Read, Reply> node) {
        var reads = new ReadList();
        var rows = new RowList();
        for (reads.open(listed); reads.advance(); ) {
            for (int i = 0; i < reads.size(); i++) {
                if (!(node.apply(reads.request(i)) instanceof Reply.Row row)) continue;
                rows.begin(row.epoch(), row.stale(), row.catalogVersion());
                if (!rows.add(reads.id(i), row.found(), row.row().length)) return rows.toReply(listed.id());
                System.arraycopy(row.row(), 0, rows.bytes(), rows.end() - row.row().length, row.row().length);
            }
        }
        return rows.toReply(listed.id());
    }

    private synchronized Reply answer(Request request) {
        long id = request.id();
        return switch (request) {
            case Request.GetMap _ ->
                new Reply.ClusterMap(
                        id,
                        CLUSTER,
                        1,
                        epoch,
                        500,
                        List.of(new Reply.Endpoint("n0", address())),
                        List.of(ownsPartition ? 0 : -1),
                        catalog);
            case Request.AwaitMembers _ -> new Reply.Refused(id, Refusal.UNAVAILABLE, "this node watches nobody");
            case Request.GetStandbys _ -> new Reply.Standbys(id, 1, List.of(), List.of());
            case Request.Read read -> {
                ByteArrayOutputStream packed = new ByteArrayOutputStream();
                byte[][] row = rows.get(new RowKey("viewers", read.key()));
                if (row != null) Arrays.stream(row).forEach(packed::writeBytes);
                yield new Reply.Row(
                        id,
                        epoch,
                        stale,
                        1,
                        row != null,
                        read.fields().apply(CATALOG.tables().get(1).fields(), packed.toByteArray()));
            }
            case Request.Update update -> update(update);
            case Request.Produce batch -> {
                long next = offsets.getOrDefault(batch.stream(), 0L);
                if (batch.from() > next) yield new Reply.Conflict(id, next, false, "the batch leaves a gap");
                yield new Reply.Committed(id, ++epoch, offsets.merge(batch.stream(), batch.to(), Math::max), List.of());
            }
            case Request.AwaitEpoch wait -> new Reply.AtEpoch(id, wait.epoch());
            case Request.Sync _, Request.GetEpoch _ -> new Reply.AtEpoch(id, epoch);
            case Request.GetStatus _ -> new Reply.StatusReport(id, status);
            default -> new Reply.Done(id);
        };
    }

    private Reply update(Request.Update request) {
        var first = updates.computeIfAbsent(request.requestLow(), _ -> {
            apply(RowUpdate.CODEC.decode(request.body()));
            return Map.entry(request.body(), ++epoch);
        });
        return Arrays.equals(first.getKey(), request.body())
                ? new Reply.Saved(request.id(), first.getValue(), first.getValue(), 1400)
                : new Reply.Refused(request.id(), Refusal.ID_REUSED, "that id was used with another body");
    }

    private void apply(RowUpdate update) {
        RowKey key = new RowKey("viewers", update.key());
        byte[][] row = rows.computeIfAbsent(key, _ -> new byte[][] {{0}, {0}, {0}, {0}, {0}});
        for (RowUpdate.Edit edit : update.edits())
            row[edit.field()] = edit.add() ? sum(row[edit.field()], edit.value()) : edit.value();
        if (update.delete()) rows.remove(key);
    }

    private static byte[] sum(byte[]... numbers) {
        long sum = Arrays.stream(numbers)
                .mapToLong(number -> Packed.unzigzag(new PackedReader(number, 0, number.length).varint()))
                .sum();
        byte[] packed = new byte[Varint.varintSize(Packed.zigzag(sum))];
        Packed.putVarint(packed, 0, Packed.zigzag(sum));
        return packed;
    }

    private static Catalog.Field field(String name, FieldType type, int size) {
        return new Catalog.Field(name, type, size, List.of(), Long.MIN_VALUE, false);
    }
}
