package io.tidetable.cli.data;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.RefusedException;
import io.tidetable.client.json.Lines;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** Cuts JSON Lines into chunks, packs them on all cores, and spools them in file order. */
final class JsonLinesReader {
    /** Adds one line to a batch, or throws {@link RefusedException}. Called from many threads. */
    interface LineFormat {
        void add(byte[] text, int from, int to, EventBatch batch);
    }

    private record BadLine(int line, RefusedException cause) {}

    /** @param badBefore how many bad lines its chunk has above it */
    private record GoodLine(long hash, int badBefore) {}

    /** @param unended whether its last line may still be being written */
    private record Packed(
            int lines, List<EventBatch> batches, List<GoodLine> goodLines, List<BadLine> badLines, boolean unended) {}

    private static final int CHUNK_BYTES = 1 << 20;
    private static final int THREADS = Math.min(Runtime.getRuntime().availableProcessors(), 16);

    private final LineFormat format;
    private final Spool spool;
    private final Remarks remarks;
    private final @Nullable LineHashes hashes;
    private long nextLine = 1;

    JsonLinesReader(LineFormat format, Spool spool, Remarks remarks) {
        this(format, spool, remarks, null);
    }

    JsonLinesReader(LineFormat format, Spool spool, Remarks remarks, @Nullable LineHashes hashes) {
        this.hashes = hashes;
        this.format = format;
        this.spool = spool;
        this.remarks = remarks;
    }

    void read(Input input) throws IOException {
        ArrayDeque<CompletableFuture<Packed>> underWay = new ArrayDeque<>();
        try (ExecutorService pool = Executors.newFixedThreadPool(spool.rules().excused() > 0 ? 1 : THREADS)) {
            byte[] rest = new byte[0];

            for (boolean more = true; more; ) {
                byte[] chunk = Arrays.copyOf(rest, rest.length + CHUNK_BYTES);
                int filled = rest.length + input.text().readNBytes(chunk, rest.length, CHUNK_BYTES);
                more = filled == chunk.length;
                int end = more ? afterLastLine(chunk) : filled;
                boolean unended = !more && input.growing() && end > 0 && chunk[end - 1] != '\n';

                underWay.add(CompletableFuture.supplyAsync(() -> pack(chunk, end, unended), pool));

                rest = Arrays.copyOfRange(chunk, end, filled);
                boolean tooLong = rest.length > Input.LINE_BYTES;
                while (underWay.size() > (more && !tooLong ? 2 * THREADS : 0))
                    store(Futures.await(underWay.removeFirst()));
                if (tooLong) {
                    skipLongLine(input.text());
                    rest = new byte[0];
                }
            }
        }
    }

    private void skipLongLine(InputStream in) throws IOException {
        remarks.badLine(Lines.atLine(nextLine++, RefusedException.invalid(Input.TOO_LONG)));
        int next = in.read();
        while (next >= 0 && next != '\n') next = in.read();
    }

    private Packed pack(byte[] chunk, int end, boolean unended) {
        List<EventBatch> batches = new ArrayList<>(List.of(new EventBatch(spool.source())));
        List<GoodLine> goodLines = new ArrayList<>();
        List<BadLine> badLines = new ArrayList<>();
        Lines.Visitor add = (from, to) -> {
            if (batches.getLast().sizeBytes() >= Spool.BATCH_BYTES) batches.add(new EventBatch(spool.source()));
            spool.rules().pack(batch -> format.add(chunk, from, to, batch), batches.getLast());
            if (hashes != null) goodLines.add(new GoodLine(LineHashes.ofJson(chunk, from, to), badLines.size()));
        };
        Lines.Refusals refuse = (line, cause) -> badLines.add(new BadLine(line, cause));
        return new Packed(Lines.forEach(chunk, 0, end, add, refuse), batches, goodLines, badLines, unended);
    }

    /** A last line that is a whole object needs no line feed, since nothing could be added to it. */
    private void store(Packed packed) throws IOException {
        if (hashes != null)
            for (GoodLine good : packed.goodLines) hashes.add(good.hash, remarks.skipped() + good.badBefore);
        for (BadLine bad : packed.badLines) {
            long line = nextLine + bad.line;
            if (packed.unended && bad.line == packed.lines - 1) remarks.heldBack(line);
            else remarks.badLine(Lines.atLine(line, bad.cause));
        }
        nextLine += packed.lines;
        for (EventBatch batch : packed.batches) spool.add(batch);
    }

    private static int afterLastLine(byte[] chunk) {
        int end = chunk.length;
        while (end > 0 && chunk[end - 1] != '\n') end--;
        return end;
    }
}
