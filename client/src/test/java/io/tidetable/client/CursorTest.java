package io.tidetable.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.jobs.JobDirectory;
import io.tidetable.wire.upgrade.RevisedRules;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class CursorTest {
    private static final long EPOCH = 32_000;
    private static final int PARTITIONS = 65_536;
    /** Keys whose ranks are so close to another's that a cursor cannot part them. */
    private static final List<String> KEYS = IntStream.range(0, 20_000)
            .mapToObj(i -> "k" + i)
            // As a node does, this test's slices must not part keys of the very same rank.
            .collect(Collectors.toMap(CursorTest::rank, key -> key, (first, second) -> first))
            .values()
            .stream()
            .collect(Collectors.groupingBy(key -> rank(key) >> 10))
            .values()
            .stream()
            .filter(close -> close.size() > 1)
            .flatMap(List::stream)
            .sorted(Comparator.comparingLong(CursorTest::rank))
            .toList();

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aCursorSurvivesBeingHeldInADoubleAndFitsNoOtherJob() throws IOException {
        try (FakeCluster cluster = new FakeCluster()) {
            cluster.epoch.set(EPOCH);
            cluster.move(Collections.nCopies(PARTITIONS, 0).toArray(Integer[]::new));
            cluster.script = got -> {
                if (got.request() instanceof Request.Query scan) got.reply(id -> slice(scan));
                else if (got.request() instanceof Request.Pin) got.reply(Reply.Done::new);
                else got.reply(id -> new Reply.AtEpoch(id, EPOCH));
            };
            Tidetable client = cluster.connect();
            List<String> listed = new ArrayList<>();
            long cursor = Listing.NO_CURSOR;
            do {
                Listing page = client.list("t", row -> true, 3, cursor);
                page.rows().forEach(row -> listed.add(new String(row.key(), UTF_8)));
                cursor = (long) (double) page.cursor();
            } while (cursor != Listing.NO_CURSOR && listed.size() < KEYS.size());

            assertThat(listed).isNotEmpty().isEqualTo(KEYS);

            long ofMain = client.list("t", row -> true, 3, Listing.NO_CURSOR).cursor();
            for (int slot = 1; slot <= JobDirectory.MAX_JOBS; slot++) {
                long ofNamedJob = ofMain | slot;
                assertThatThrownBy(() -> client.list("t", row -> true, 3, ofNamedJob))
                        .hasMessageContaining("another job");
            }
        }
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aCursorFitsNoOtherTable() throws IOException {
        List<String> tables = IntStream.range(0, 40).mapToObj(i -> "t" + i).toList();
        try (FakeCluster cluster = new FakeCluster()) {
            cluster.epoch.set(EPOCH);
            cluster.catalog = new Catalog(
                    1,
                    tables.stream()
                            .map(name -> new Catalog.Table(name, FakeCluster.ROW_FIELDS, 0))
                            .toList(),
                    List.of());
            cluster.script = CursorTest::answerKeptEpochs;
            Tidetable client = cluster.connect();
            long cursor = client.list("t1", row -> true, 3, Listing.NO_CURSOR).cursor();

            for (String table : tables)
                if (table.equals("t1"))
                    assertThat(client.list(table, row -> true, 3, cursor).rows())
                            .isNotEmpty();
                else
                    assertThatThrownBy(() -> client.list(table, row -> true, 3, cursor))
                            .hasMessageContaining("another table");
        }
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aCursorFitsNoOtherFilter() throws IOException {
        try (FakeCluster cluster = new FakeCluster()) {
            cluster.epoch.set(EPOCH);
            cluster.catalog = RevisedRules.under(Format.V9, cluster.catalog);
            cluster.script = CursorTest::answerKeptEpochs;
            Session session = cluster.connect().session();
            Query all = Query.of("t").limit(3);
            Query filtered = all.where("count>1").where("banned:false");
            long cursor = session.query(filtered).cursor();

            assertThat(session.query(all.where("banned:false")
                                    .where("count>1")
                                    .limit(5)
                                    .after(cursor))
                            .rows())
                    .isNotEmpty();
            for (Query other : List.of(
                    all,
                    all.where("count>1"),
                    all.where("count>1").where("banned:true"),
                    all.where("count>=1").where("banned:false"),
                    filtered.keyPrefix(new byte[] {'k'})))
                assertThatThrownBy(() -> session.query(other.after(cursor))).hasMessageContaining("same filter");
        }
    }

    private static void answerKeptEpochs(FakeCluster.Got got) {
        if (got.request() instanceof Request.Query scan)
            got.reply(id -> isKept(scan.at()) ? slice(scan) : new Reply.Refused(id, Refusal.EPOCH_GONE, "gone"));
        else if (got.request() instanceof Request.Pin) got.reply(Reply.Done::new);
        else got.reply(id -> new Reply.AtEpoch(id, EPOCH));
    }

    /** Other listings have pinned each of the last hundred epochs. */
    private static boolean isKept(Request.Query.At at) {
        return at instanceof Request.Query.Recent
                || LongStream.rangeClosed(EPOCH - 100, EPOCH)
                        .anyMatch(epoch -> at.equals(new Request.Query.Pinned(Request.Pin.ofListings(epoch))));
    }

    /** The first partition has all keys, and gives one to four at a time. */
    private static Reply slice(Request.Query scan) {
        long from = ((Request.Query.FromRank) scan.order()).rank();
        List<String> left = KEYS.stream()
                .filter(key -> scan.partitions().get(0) == 0 && rank(key) >= from)
                .toList();
        int count = Math.min(left.size(), 1 + (int) (from / 1024 % 4));
        var rows = new ByteArrayOutputStream();
        for (String key : left.subList(0, count)) {
            rows.write(key.length());
            rows.writeBytes(key.getBytes(UTF_8));
            rows.writeBytes(new byte[] {1, 6});
        }
        return new Reply.Parts(
                scan.id(),
                List.of(new Reply.Part(
                        rows.toByteArray(), left.size() > count ? rank(left.get(count)) : Reply.Part.END)),
                false);
    }

    private static long rank(String key) {
        return Partitioning.rank(key.getBytes(UTF_8));
    }
}
