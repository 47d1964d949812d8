package io.tidetable.tools.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Producer;
import io.tidetable.client.ProducerOptions;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Schema;
import io.tidetable.client.Tidetable;
import io.tidetable.tools.ingest.stream.FilePath;
import io.tidetable.tools.ingest.stream.LinePlace;
import io.tidetable.tools.input.Extent;
import io.tidetable.tools.input.Fingerprint;
import io.tidetable.tools.input.Remarks;
import io.tidetable.tools.input.Spool;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.RefusalDetail;
import io.tidetable.wire.Reply;
import io.tidetable.wire.batch.StreamState;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Each record fills a batch. Each producer commits its first batch, and then times out if it has been given a cause. */
class EventSenderTest {
    private static final Schema SOURCE = new Schema("events", 0, List.of());
    private static final String RUNS_AHEAD = "runs ahead";
    private static final int RECORDS = 20;

    private final List<Scripted> producers = new ArrayList<>();
    private final List<Integer> widths = new ArrayList<>();
    private final List<Byte> committed = new ArrayList<>();

    @Test
    void aStreamThatWasPushedBackOnGoesOnFromItsLastCommit() throws IOException {
        send(RUNS_AHEAD, RUNS_AHEAD);
        assertThat(producers).extracting(each -> each.options.firstOffset()).containsExactly(0L, 1L, 2L);
        assertThat(committed).hasSize(RECORDS).isSorted().doesNotHaveDuplicates();
    }

    @Test
    void aClusterThatDiesMeanwhileEndsTheWait() {
        assertThatThrownBy(() -> send(RUNS_AHEAD, "no node answered")).hasMessage("no node answered");
    }

    /** No producer holds the watermark for the stream until the next one starts. */
    @Test
    void theRestOfTheFileIsNotFedToAProducerThatHasFailed() throws IOException {
        send(RUNS_AHEAD);
        assertThat(producers.getFirst().nextOffset()).isLessThanOrEqualTo(3);
    }

    /** The nodes judge by a batch's schema whether its sender knew of a renamed field or a new choice. */
    @Test
    void aBatchNamesTheFieldsThatItWasPackedByAndNotThoseOfALaterDeploy() throws IOException {
        send();
        assertThat(widths).containsOnly(0);
    }

    private void send(String... causes) throws IOException {
        var client = (Tidetable) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Tidetable.class}, (_, _, arguments) -> {
                    String cause = producers.size() < causes.length ? causes[producers.size()] : null;
                    producers.add(new Scripted((ProducerOptions) arguments[0], cause));
                    return producers.getLast();
                });
        try (var spool = new Spool(SOURCE)) {
            byte[] record = new byte[Spool.BATCH_BYTES];
            for (byte number = 0; number < RECORDS; number++) {
                record[record.length - 1] = number;
                var batch = new EventBatch(SOURCE);
                batch.addPacked(record, 0, record.length);
                spool.add(batch);
            }
            var ends = LongStream.rangeClosed(1, RECORDS)
                    .mapToObj(n -> new LinePlace(n, n, n - 1, n, 0))
                    .toList();
            var input = new EventInput(new EventFile(), "file", "file", FilePath.of("file"), Extent.FINISHED);
            var print = new Fingerprint(0, "", new TreeMap<>(), Set.of());
            new EventSender(
                            client,
                            new NewEvents(
                                    input,
                                    Start.ofNew("file"),
                                    spool,
                                    1,
                                    ends,
                                    print,
                                    new BitSet(),
                                    Remarks.silent(0),
                                    new RecordLog(MemorySegment.NULL),
                                    Map.of(),
                                    new Passages(new RecordLog(MemorySegment.NULL), Passages.RECORDS, Set.of())),
                            false,
                            false,
                            true)
                    .send();
        }
    }

    /** Like the real one, it fails a batch only after {@code send} has returned. */
    private final class Scripted implements Producer {
        final ProducerOptions options;
        private final @Nullable RefusedException failure;
        private CompletableFuture<Long> last = new CompletableFuture<>();
        private long next;

        Scripted(ProducerOptions options, @Nullable String cause) {
            this.options = options;
            failure = cause == null
                    ? null
                    : new RefusedException(
                            Refusal.UNAVAILABLE,
                            cause.equals(RUNS_AHEAD) ? RefusalDetail.RUNS_AHEAD : RefusalDetail.NONE,
                            cause);
            next = options.firstOffset();
        }

        @Override
        public CompletableFuture<Long> send(EventBatch batch, long to, StreamState state) {
            widths.add(batch.source().fields().size());
            if (failure != null) last.completeExceptionally(failure);
            last = new CompletableFuture<>();
            if (failure == null || next == options.firstOffset()) {
                committed.add(batch.toBytes()[batch.sizeBytes() - 1]);
                options.onCommit().accept(new Reply.Mark(1, next, to));
                last.complete(1L);
            }
            next = to;
            return last;
        }

        @Override
        public void flush() {
            if (failure != null) throw failure;
        }

        @Override
        public String stream() {
            return options.stream();
        }

        @Override
        public EventBatch newBatch() {
            var added = new Catalog.Field("added", FieldType.INTEGER, 0, List.of(), Long.MIN_VALUE, false);
            return new EventBatch(new Schema(SOURCE.name(), SOURCE.number(), List.of(added)));
        }

        @Override
        public long nextOffset() {
            return next;
        }

        @Override
        public boolean hasRoomFor(EventBatch batch) {
            return true;
        }

        @Override
        public Counters counters() {
            throw new UnsupportedOperationException();
        }

        @Override
        public void abort() {}

        @Override
        public void close() {}
    }
}
