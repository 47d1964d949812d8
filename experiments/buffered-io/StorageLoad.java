import io.tidetable.core.port.Piece;
import io.tidetable.core.port.PieceId;
import io.tidetable.core.port.PieceStore;
import io.tidetable.storage.Disk;
import io.tidetable.storage.DiskIo;
import io.tidetable.storage.FileDisk;
import io.tidetable.storage.Sizes;
import io.tidetable.storage.Storage;
import io.tidetable.storage.Threads;

// Drives storage alone, with direct or buffered I/O. See journal/storage-layout.md.
//   java -cp CLASSPATH StorageLoad.java steady|recover direct|buffered FOLDER [STEP_KB]

static final int PARTITIONS = 2500;
final ScheduledExecutorService protocol = Executors.newSingleThreadScheduledExecutor();
boolean direct;
int stepBytes;

void main(String[] args) throws Exception {
    direct = args[1].equals("direct");
    stepBytes = args.length > 3 ? Integer.parseInt(args[3]) << 10 : Sizes.DEFAULTS.stepBytes();
    if (args[0].equals("steady")) steady(Path.of(args[2]));
    else recover(Path.of(args[2]));
    System.exit(0);
}

/** Five stores on one disk, each with 75 MB/s of lineage, 50 MB/s of checkpoints and 500 appends/s. */
void steady(Path folder) throws Exception {
    List<Long> journalNanos = new ArrayList<>();
    List<Long> lineageNanos = new ArrayList<>();
    List<Storage> stores = new ArrayList<>();
    for (int node = 0; node < 5; node++) stores.add(open(folder.resolve("node" + node)));
    for (Storage store : stores) {
        byte[] record = new byte[4000];
        every(2, tick -> {
            if (store.journal().wantsSnapshot()) store.journal().snapshot(new byte[1 << 20]);
            store.journal().append(record, timed(journalNanos));
        });
        every(20, tick -> {
            long epoch = tick / 25 + 1;
            List<Piece> pieces = lineage(tick % 25 * 100, 100, epoch, 15_000);
            store.pieces().put(pieces, timed(lineageNanos));
            for (Piece piece : pieces) {
                int partition = piece.id().partition();
                if ((partition + epoch) % 16 == 0) store.pieces().drop(partition, id -> id.kind() == PieceId.Kind.LINEAGE);
            }
        });
        every(20, tick -> {
            store.pieces().drop(tick % 150, id -> id.kind() == PieceId.Kind.CHECKPOINT);
            store.pieces().put(List.of(part(tick % 150, tick)), () -> {});
        });
    }
    Thread.sleep(12_000);
    protocol.submit(() -> List.of(journalNanos, lineageNanos).forEach(List::clear)).get();
    Duration before = cpu();
    Thread.sleep(15_000);
    double cores = cpu().minus(before).toMillis() / 15_000.0;
    protocol.submit(() -> IO.println("%.2f cores; journal %s; lineage %s; %d MB on disk per store".formatted(
            cores, spread(journalNanos), spread(lineageNanos), stores.getFirst().pieces().diskBytes() >> 20))).get();
}

/** Writes 250,000 pieces of 10 KB and 4 GB of 1 MB parts, opens again, and reads a fifth of the former and all the latter. */
void recover(Path folder) throws Exception {
    Storage written = open(folder);
    long start = System.nanoTime();
    for (int i = 0; i < 100; i++) put(written, lineage(0, PARTITIONS, i + 1, 10_000));
    for (int i = 0; i < 4096; i += 8) put(written, IntStream.range(i, i + 8).mapToObj(n -> part(n % 64, n)).toList());
    report("write 6.8 GB", start);
    written.close();
    start = System.nanoTime();
    Storage store = open(folder);
    report("open", start);
    read(store, PieceId.Kind.LINEAGE, 5);
    read(store, PieceId.Kind.CHECKPOINT, 1);
}

void read(Storage store, PieceId.Kind kind, int stride) throws Exception {
    long start = System.nanoTime();
    var done = new CountDownLatch(PARTITIONS / stride);
    var count = new AtomicInteger();
    protocol.execute(() -> {
        for (int partition = 0; partition < PARTITIONS; partition += stride) {
            var ids = store.pieces().inventory(partition).stream().map(PieceStore.Held::id).filter(id -> id.kind() == kind);
            store.pieces().read(ids.toList(), pieces -> {
                count.addAndGet(pieces.size());
                done.countDown();
            });
        }
    });
    done.await();
    report("read " + count + " " + kind, start);
}

void put(Storage store, List<Piece> pieces) throws Exception {
    var synced = new CountDownLatch(1);
    protocol.execute(() -> store.pieces().put(pieces, synced::countDown));
    synced.await();
}

final Map<Integer, List<byte[]>> payloads = new ConcurrentHashMap<>();

List<byte[]> payload(int bytes) {
    return payloads.computeIfAbsent(bytes, size -> {
        byte[] payload = new byte[size];
        new Random(1).nextBytes(payload);
        return List.of(payload);
    });
}

List<Piece> lineage(int first, int count, long epoch, int bytes) {
    return IntStream.range(first, first + count)
            .mapToObj(p -> new Piece(new PieceId(p, 1, PieceId.Kind.LINEAGE, epoch - 1, epoch, 0, true), payload(bytes)))
            .toList();
}

Piece part(int partition, int part) {
    return new Piece(new PieceId(partition, 1, PieceId.Kind.CHECKPOINT, 0, 1, part, false), payload(1 << 20));
}

void every(int millis, IntConsumer action) {
    var tick = new AtomicInteger();
    int phase = new Random().nextInt(millis * 1000);
    protocol.scheduleAtFixedRate(() -> action.accept(tick.getAndIncrement()), phase, millis * 1000L, TimeUnit.MICROSECONDS);
}

Runnable timed(List<Long> nanos) {
    long start = System.nanoTime();
    return () -> nanos.add(System.nanoTime() - start);
}

String spread(List<Long> nanos) {
    nanos.sort(null);
    DoubleUnaryOperator at = share -> nanos.get((int) (nanos.size() * share)) / 1e6;
    return "p50 %.2f p99 %.1f p99.9 %.1f ms".formatted(at.applyAsDouble(.5), at.applyAsDouble(.99), at.applyAsDouble(.999));
}

void report(String what, long start) {
    IO.println("%s: %.2f s (%.1f s of processor time so far)".formatted(what, (System.nanoTime() - start) / 1e9, cpu().toMillis() / 1e3));
}

Duration cpu() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
}

Storage open(Path folder) throws Exception {
    Executor readers = Executors.newFixedThreadPool(16);
    var threads = new Threads(protocol, Executors.newSingleThreadExecutor(), Executors.newSingleThreadExecutor(),
            Executors.newSingleThreadExecutor(), readers, readers, readers, Throwable::printStackTrace);
    Disk disk = FileDisk.lock(folder, direct ? DiskIo.DIRECT : DiskIo.BUFFERED);
    Storage store = Storage.open(disk, new Sizes(Sizes.DEFAULTS.journalBytes(), Sizes.DEFAULTS.fileBytes(), stepBytes), threads, new io.tidetable.core.port.DamageLog(), 1);
    store.mark().claim(1);
    return store;
}
