package io.tidetable.tools.input;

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
public final class JsonLinesReader {
    /** Adds one line to a batch, or throws {@link RefusedException}. Called from many threads. */
    public interface LineFormat {
        void add(byte[] text, int from, int to, EventBatch batch);
    }

    /**
     * @param number counted from 0 in its chunk
     * @param cause why it is bad, if it is
     */
    private record Line(int number, long hash, @Nullable RefusedException cause) {}

    /** Some lines of a chunk, and the events that they gave. */
    private record Part(List<Line> lines, EventBatch batch) {}

    /** @param unended whether it ends the input, and lacks its last line end */
    private record Packed(int lines, List<Part> parts, boolean unended) {}

    private static final int CHUNK_BYTES = 1 << 20;
    private static final int THREADS = Math.min(Runtime.getRuntime().availableProcessors(), 16);

    private final LineFormat format;
    private final Spool spool;
    private final Remarks remarks;
    private final LineListener listener;
    private long nextLine = 1;

    public JsonLinesReader(LineFormat format, Spool spool, Remarks remarks) {
        this(format, spool, remarks, LineListener.NONE);
    }

    public JsonLinesReader(LineFormat format, Spool spool, Remarks remarks, LineListener listener) {
        this.listener = listener;
        this.format = format;
        this.spool = spool;
        this.remarks = remarks;
    }

    public void read(Input input) throws IOException {
        ArrayDeque<CompletableFuture<Packed>> underWay = new ArrayDeque<>();
        try (ExecutorService pool = Executors.newFixedThreadPool(THREADS)) {
            byte[] rest = new byte[0];
            long linesToPass = remarks.takenLines();
            // It starts with one chunk at a time, since the listener may want only the first lines.
            int chunksAhead = 0;

            for (boolean more = true; more && !listener.hasEnough(); ) {
                byte[] chunk = Arrays.copyOf(rest, rest.length + CHUNK_BYTES);
                int filled = rest.length + input.text().readNBytes(chunk, rest.length, CHUNK_BYTES);
                more = filled == chunk.length;
                int end = more ? afterLastLine(chunk) : filled;
                boolean unended = !more && end > 0 && chunk[end - 1] != '\n';

                long taken = linesToPass;
                underWay.add(CompletableFuture.supplyAsync(() -> pack(chunk, end, taken, unended), pool));
                if (linesToPass > 0) linesToPass -= lineFeeds(chunk, 0, end);

                rest = Arrays.copyOfRange(chunk, end, filled);
                boolean tooLong = rest.length > Input.LINE_BYTES;
                while (underWay.size() > (more && !tooLong ? chunksAhead : 0))
                    store(Futures.await(underWay.removeFirst()), input);
                chunksAhead = Math.min(2 * chunksAhead + 1, 2 * THREADS);
                if (tooLong) {
                    skipLongLine(input.text());
                    linesToPass--;
                    rest = new byte[0];
                }
            }
        }
    }

    private void skipLongLine(InputStream in) throws IOException {
        remarks.badLine(nextLine++, RefusedException.invalid(Input.TOO_LONG));
        int next = in.read();
        while (next >= 0 && next != '\n') next = in.read();
    }

    /** @param taken how many of the chunk's first lines are neither checked nor packed */
    private Packed pack(byte[] chunk, int end, long taken, boolean unended) {
        List<Part> parts = new ArrayList<>(List.of(newPart()));
        var visitor = new Lines.Visitor() {
            private int number;
            private int countedTo;

            @Override
            public void line(int from, int to) {
                number += lineFeeds(chunk, countedTo, from);
                countedTo = to;
                if (parts.getLast().batch.sizeBytes() >= Spool.BATCH_BYTES) parts.add(newPart());
                Part part = parts.getLast();
                RefusedException cause = null;
                try {
                    if (number >= taken) format.add(chunk, from, to, part.batch);
                } catch (RefusedException e) {
                    cause = e;
                }
                if (!listener.equals(LineListener.NONE))
                    part.lines.add(new Line(number, LineHashes.ofJson(chunk, from, to), cause));
                else if (cause != null) part.lines.add(new Line(number, 0, cause));
            }
        };
        return new Packed(
                Lines.forEach(chunk, 0, end, visitor, (_, cause) -> {
                    throw cause;
                }),
                parts,
                unended);
    }

    private Part newPart() {
        return new Part(new ArrayList<>(), new EventBatch(spool.source()));
    }

    /** A last line that is a whole object needs no line feed, since nothing could be added to it. */
    private void store(Packed packed, Input input) throws IOException {
        for (Part part : packed.parts) {
            for (Line line : part.lines) {
                long number = nextLine + line.number;
                if (line.cause == null && number > remarks.takenLines())
                    listener.event(number, line.hash, remarks.skipped());
                else listener.passedOver(number, line.hash);
                if (line.cause == null) continue;
                if (packed.unended && line.number == packed.lines - 1 && input.mayGrow()) remarks.heldBack(number);
                else remarks.badLine(number, line.cause);
            }
            spool.add(part.batch);
            listener.batchEnded();
        }
        nextLine += packed.lines;
    }

    private static int lineFeeds(byte[] chunk, int from, int to) {
        int count = 0;
        for (int i = from; i < to; i++) if (chunk[i] == '\n') count++;
        return count;
    }

    private static int afterLastLine(byte[] chunk) {
        int end = chunk.length;
        while (end > 0 && chunk[end - 1] != '\n') end--;
        return end;
    }
}
