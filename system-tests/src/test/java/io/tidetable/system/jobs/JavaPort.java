package io.tidetable.system.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.Listing;
import io.tidetable.client.MultiReadResult;
import io.tidetable.client.OutputCursor;
import io.tidetable.client.OutputPage;
import io.tidetable.client.Query;
import io.tidetable.client.ReadResult;
import io.tidetable.client.ReadSet;
import io.tidetable.client.Row;
import io.tidetable.client.RowKey;
import io.tidetable.client.RowSet;
import io.tidetable.client.Schema;
import io.tidetable.client.Selection;
import io.tidetable.client.Session;
import io.tidetable.client.Tidetable;
import io.tidetable.client.Update;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** A session of the Java client. */
final class JavaPort implements ReadPort {
    private static final List<String> SUM = List.of("sum");

    private final Tidetable client;
    private Session session;

    JavaPort(Tidetable client) {
        this.client = client;
        session = client.session();
    }

    @Override
    public SequencedMap<String, Function<Question, Seen>> reads() {
        SequencedMap<String, Function<Question, Seen>> reads = new LinkedHashMap<>();
        reads.put("one row", q -> seen(q, session.get(rowsOf(q).getFirst())));
        reads.put(
                "one row's fields",
                q -> seen(q, Futures.await(session.getAsync(rowsOf(q).getFirst(), SUM))));
        reads.put("getAll", q -> seen(q, session.getAll(rowsOf(q))));
        reads.put("getAll of fields", q -> seen(q, session.getAll(rowsOf(q), SUM)));
        reads.put("overlay", q -> {
            Seen overlaid = seen(q, session.withOverlay().getAll(rowsOf(q)));
            return new Seen(NO_EPOCH, overlaid.stale(), overlaid.sums());
        });
        reads.put("read", q -> seen(q, session.read(setOf(q))));
        reads.put("readEach", q -> seen(q, Futures.await(session.readEachAsync(setOf(q)))));
        reads.put("ordered query", q -> pages(Query.of(q.table()).orderBy("-sum")));
        reads.put(
                "listing",
                q -> pages(Query.of(q.table()).where("sum>0").fields("sum").limit(10)));
        reads.put("output", q -> {
            OutputPage page = Futures.await(session.readOutputAsync(
                    q.table() + "_seen", OutputCursor.oldest(), OutputPage.MOST_RECORDS, Duration.ZERO));
            return new Seen(page.next().completeEpoch(), page.stale(), null);
        });
        return reads;
    }

    @Override
    public long set(String table, String key, long sum) {
        Update update = Update.of(table, key);
        return session.update(sum == 0 ? update.delete() : update.set("sum", sum))
                .stamp();
    }

    @Override
    public long addOne(String table, String key) {
        Tidetable job = client.jobOf(table);
        Schema source = job.source(table + "_in");
        var batch = new EventBatch(source);
        batch.setString(source.field("key"), key)
                .setLong(source.field("amount"), 1)
                .endEvent();
        long epoch =
                Futures.await(job.send(UUID.randomUUID().toString(), 0, batch)).epoch();
        session.advanceTo(epoch);
        return epoch;
    }

    @Override
    public void move(int node) {
        session = client.session(session.token());
    }

    @Override
    public void close() {
        client.close();
    }

    private Seen pages(Query query) {
        Listing first = session.query(query);
        Map<String, Long> sums = new HashMap<>();
        for (Listing page = first; ; page = session.query(query.after(page.cursor()))) {
            assertThat(page.epoch()).isEqualTo(first.epoch());
            for (Listing.Entry entry : page.rows())
                assertThat(sums.put(
                                new String(entry.key(), StandardCharsets.UTF_8),
                                entry.row().getLong("sum")))
                        .isNull();
            if (page.cursor() == Listing.NO_CURSOR) return new Seen(first.epoch(), first.stale(), sums);
        }
    }

    private static List<RowKey> rowsOf(Question question) {
        return question.asked().stream()
                .map(key -> RowKey.of(question.table(), key))
                .toList();
    }

    private static ReadSet setOf(Question question) {
        var reads = new ReadSet();
        question.asked().forEach(key -> reads.add(Selection.of(question.table(), "sum"), key));
        return reads;
    }

    private static Seen seen(Question question, ReadResult one) {
        return new Seen(one.epoch(), one.stale(), sums(question, _ -> one.row()));
    }

    private static Seen seen(Question question, MultiReadResult many) {
        return new Seen(many.epoch(), many.stale(), sums(question, many.rows()::get));
    }

    private static Seen seen(Question question, RowSet rows) {
        return new Seen(rows.epoch(), IntStream.range(0, rows.size()).allMatch(rows::stale), sums(question, rows::row));
    }

    private static Map<String, Long> sums(Question question, IntFunction<Row> rows) {
        Map<String, Long> sums = new HashMap<>();
        for (int place = 0; place < question.asked().size(); place++) {
            Row row = rows.apply(place);
            if (row != null) sums.put(question.asked().get(place), row.getLong("sum"));
        }
        return sums;
    }
}
