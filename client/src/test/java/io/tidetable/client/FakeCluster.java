package io.tidetable.client;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.ReadOptions;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.jobs.JobDirectory;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Three scripted nodes on real sockets, and two partitions. They answer hellos and maps, and leave the rest to a test. */
public final class FakeCluster implements AutoCloseable {
    public static final long ID = 77;
    public static final List<Catalog.Field> ROW_FIELDS = List.of(
            field("count", FieldType.INTEGER, 0),
            field("score", FieldType.DOUBLE, 0),
            field("banned", FieldType.BOOLEAN, 0),
            field("name", FieldType.STRING, 8),
            field("sketch", FieldType.BYTES, 8),
            field("model", FieldType.FLOATS, 2));
    public static final List<Catalog.Field> EVENT_FIELDS = List.of(
            new Catalog.Field("viewer", FieldType.STRING, 16, List.of(), Long.MIN_VALUE, true),
            new Catalog.Field("type", FieldType.CHOICE, 0, List.of("view", "like"), Long.MIN_VALUE, false),
            new Catalog.Field("ms", FieldType.INTEGER, 0, List.of(), 0, false));

    /** A request as one node got it. */
    record Got(int node, Request request, Socket socket) {
        void reply(LongFunction<Reply> reply) {
            byte[] bytes = Reply.CODEC.encode(reply.apply(request.id()));
            try {
                synchronized (socket) {
                    socket.getOutputStream()
                            .write(ByteBuffer.allocate(4 + bytes.length)
                                    .putInt(bytes.length)
                                    .put(bytes)
                                    .array());
                }
            } catch (IOException e) {
                hangUp();
            }
        }

        void refuse(Refusal reason) {
            reply(id -> new Reply.Refused(id, reason, "scripted " + reason));
        }

        void row(long epoch, byte[] row) {
            reply(id -> new Reply.Row(id, epoch, false, 1, true, row));
        }

        void hangUp() {
            try {
                socket.close();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        Request.Read read() {
            return (Request.Read) request;
        }

        boolean reads(ReadOptions.Copy copy) {
            return request instanceof Request.Read read && read.options().copy() == copy;
        }

        Request.Update update() {
            return (Request.Update) request;
        }

        Request.Produce produce() {
            return (Request.Produce) request;
        }
    }

    final Set<Integer> paused = ConcurrentHashMap.newKeySet();
    final Set<Integer> cutOff = ConcurrentHashMap.newKeySet();
    final Set<Long> meantFor = ConcurrentHashMap.newKeySet();
    final AtomicLong epoch = new AtomicLong(10);
    volatile int intervalMillis = 500;
    volatile int epochsPerMap;
    volatile boolean asksToGather = true;
    volatile boolean answersMaps = true;
    volatile String secret = "";
    volatile LongFunction<Reply> welcome = Reply.Done::new;
    volatile Catalog catalog = catalog(1, ROW_FIELDS);
    volatile Consumer<Got> script;

    /** Unless a test takes the lists of reads, each is declined, so that its reads reach the script one by one. */
    volatile Consumer<Got> lists = got -> got.reply(id -> new Reply.Rows(id, 0, false, 1, 0, new byte[0]));

    private final List<ServerSocket> servers = new ArrayList<>();
    private final List<Socket> sockets = new CopyOnWriteArrayList<>();
    private final List<Tidetable> clients = new ArrayList<>();
    private final BlockingQueue<Got> inbox = new ArrayBlockingQueue<>(10_000);
    private final BlockingQueue<Got> progressReports = new LinkedBlockingQueue<>();
    private final BlockingQueue<Got> lookouts = new LinkedBlockingQueue<>();
    private int members = 3;
    private long routingVersion = 1;
    private List<Integer> owners = List.of(0, 1);
    private List<Integer> standbys = List.of();

    FakeCluster() {
        script = inbox::add;
        try {
            for (int i = 0; i < 3; i++) servers.add(new ServerSocket(0, 50, InetAddress.getLoopbackAddress()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        IntStream.range(0, 3).forEach(node -> daemon(() -> accept(node)));
    }

    static Catalog.Field field(String name, FieldType type, int size) {
        return new Catalog.Field(name, type, size, List.of(), Long.MIN_VALUE, false);
    }

    static Catalog catalog(int version, List<Catalog.Field> fields) {
        return new Catalog(
                version,
                List.of(new Catalog.Table(Catalog.DEAD_LETTERS, List.of(), 0), new Catalog.Table("t", fields, 0)),
                List.of(new Catalog.Source("events", EVENT_FIELDS, true)));
    }

    static RowKey keyIn(int partition) {
        return keysIn(partition).findFirst().orElseThrow();
    }

    static Stream<RowKey> keysIn(int partition) {
        return IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> RowKey.of("t", "k" + i))
                .filter(row -> Partitioning.of(1, row.key(), 2) == partition);
    }

    ClientOptions options() {
        return ClientOptions.of(List.of(address(0), address(1), address(2))).withTimeout(Duration.ofSeconds(30));
    }

    Tidetable connect() {
        clients.add(Tidetable.connect(options()));
        return clients.get(clients.size() - 1);
    }

    /** The next request that no script has taken. */
    Got next() throws InterruptedException {
        return Objects.requireNonNull(inbox.poll(30, TimeUnit.SECONDS), "no request came");
    }

    /** The next progress report or leave of a producer. */
    Got nextProgressReport() throws InterruptedException {
        return Objects.requireNonNull(progressReports.poll(30, TimeUnit.SECONDS), "no progress report came");
    }

    synchronized void keepStandbys(Integer... nodes) {
        standbys = List.of(nodes);
    }

    synchronized void move(Integer... newOwners) {
        routingVersion++;
        owners = List.of(newOwners);
    }

    /** Goes on without the last node, and tells only the first lookout that asks one of the others. */
    void fenceLastNode() throws InterruptedException {
        Got lookout;
        do lookout = Objects.requireNonNull(lookouts.poll(30, TimeUnit.SECONDS), "no lookout came");
        while (lookout.node() == 2);
        synchronized (this) {
            members = 2;
            move(0, 1);
        }
        lookout.reply(this::map);
    }

    void stopListening(int node) throws IOException {
        servers.get(node).close();
    }

    @Override
    public void close() throws IOException {
        clients.forEach(Tidetable::abort);
        for (ServerSocket server : servers) server.close();
        for (Socket socket : sockets) socket.close();
    }

    private String address(int node) {
        return "127.0.0.1:" + servers.get(node).getLocalPort();
    }

    /** A node that is cut off has stayed at the first epoch and the first job. */
    private Reply lastMap(long id) {
        Reply.ClusterMap now = map(id);
        return new Reply.ClusterMap(
                id,
                ID,
                1,
                1,
                intervalMillis,
                now.nodes(),
                now.owners(),
                catalog(1, ROW_FIELDS),
                true,
                JobDirectory.EMPTY,
                Reply.Withheld.NOTHING);
    }

    private synchronized Reply.ClusterMap map(long id) {
        var nodes = IntStream.range(0, members)
                .mapToObj(i -> new Reply.Endpoint("n" + i, address(i)))
                .toList();
        return new Reply.ClusterMap(
                id,
                ID,
                routingVersion,
                epoch.addAndGet(epochsPerMap),
                intervalMillis,
                nodes,
                owners,
                catalog,
                false,
                JobDirectory.EMPTY,
                Reply.Withheld.NOTHING);
    }

    private synchronized Reply standbys(long id) {
        return new Reply.Standbys(id, routingVersion, List.of(address(0), address(1), address(2)), standbys);
    }

    private Void accept(int node) throws IOException {
        while (true) {
            Socket socket = servers.get(node).accept();
            socket.setTcpNoDelay(true);
            sockets.add(socket);
            daemon(() -> serve(node, socket));
        }
    }

    private Void serve(int node, Socket socket) throws IOException {
        DataInputStream in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
        if (in.readInt() != Request.MAGIC) throw new IOException("no magic");
        while (true) {
            Got got = new Got(node, Request.CODEC.decode(in.readNBytes(in.readInt())), socket);
            if (paused.contains(node)) continue;
            if (got.request() instanceof Request.Hello hello) {
                if (asksToGather) got.reply(id -> new Reply.Gather(id, true));
                if (hello.secret().equals(secret)) got.reply(welcome);
                else got.refuse(Refusal.UNAUTHENTICATED);
            } else if (got.request() instanceof Request.MeantFor meant) meantFor.add(meant.cluster());
            else if (got.request() instanceof Request.GetMap) {
                if (answersMaps) got.reply(id -> cutOff.contains(node) ? lastMap(id) : map(id));
            } else if (got.request() instanceof Request.ProgressReport || got.request() instanceof Request.Leave)
                progressReports.add(got);
            else if (got.request() instanceof Request.AwaitMembers) lookouts.add(got);
            else if (got.request() instanceof Request.GetStandbys) got.reply(this::standbys);
            else if (got.request() instanceof Request.GetEpoch get && get.members() == 0)
                got.refuse(Refusal.UNAVAILABLE);
            else if (got.request() instanceof Request.ReadRows) lists.accept(got);
            else script.accept(got);
        }
    }

    /** The work ends with an exception when its socket closes. */
    private static void daemon(Callable<Void> work) {
        Thread thread = new Thread(new FutureTask<>(work));
        thread.setDaemon(true);
        thread.start();
    }
}
