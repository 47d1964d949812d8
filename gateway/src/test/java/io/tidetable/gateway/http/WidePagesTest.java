package io.tidetable.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.gateway.FakeNode;
import io.tidetable.gateway.TestGateway;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.catalog.Outputs;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Each row and record has a long vector that was never written, so it is tiny as stored and wide as shown. */
class WidePagesTest {
    private static final List<String> KEYS =
            IntStream.range(0, 1000).mapToObj(i -> "k" + i).toList();
    private static final Catalog.Field VECTOR =
            new Catalog.Field("vector", FieldType.FLOATS, 3072, List.of(), Long.MIN_VALUE, false);
    private static final Catalog.Field KEY =
            new Catalog.Field("key", FieldType.STRING, 1024, List.of(), Long.MIN_VALUE, true);

    @AutoClose
    private final TestGateway gateway = new TestGateway();

    WidePagesTest() throws IOException {
        gateway.node.catalog = new Catalog(
                1,
                List.of(
                        FakeNode.CATALOG.tables().getFirst(),
                        new Catalog.Table("wide", List.of(VECTOR), 0),
                        new Catalog.Table(Outputs.PREFIX + "out", List.of(), 0)),
                List.of(new Catalog.Source(Outputs.PREFIX + "out", List.of(KEY, VECTOR), true)));
        gateway.node.interceptor = request -> switch (request) {
            case Request.Query scan -> rows(scan);
            case Request.ReadOutput read -> records(read);
            default -> null;
        };
    }

    @Test
    void aListingAtTheHighestLimitGivesEachRowOnce() {
        List<String> listed = new ArrayList<>();
        for (String cursor = "0"; cursor != null; ) {
            JsonNode page = get("/v1/tables/wide/rows?limit=1000&cursor=" + cursor);
            page.get("rows").forEach(row -> listed.add(row.get("key").asString()));
            cursor = page.get("cursor").isNull() ? null : page.get("cursor").asString();
        }

        assertThat(listed).containsExactlyInAnyOrderElementsOf(KEYS);
    }

    @Test
    void anOutputGivesEachRecordOnceAndInOrder() {
        List<String> read = new ArrayList<>();
        String from = "from=oldest";
        JsonNode page;
        do {
            page = get("/v1/outputs/out?" + from);
            page.get("records").forEach(each -> read.add(each.at("/record/key").asString()));
            from = "cursor=" + page.get("cursor").asString();
        } while (page.get("backlog").asLong() > 0);

        assertThat(read).isEqualTo(KEYS);
    }

    private JsonNode get(String path) {
        TestGateway.Reply reply = gateway.get(path);
        assertThat(reply.status()).isEqualTo(200);
        return reply.json();
    }

    private static Reply rows(Request.Query scan) {
        var rows = new ByteArrayOutputStream();
        for (String key : KEYS) {
            byte[] bytes = key.getBytes(StandardCharsets.UTF_8);
            if (Partitioning.rank(bytes) < ((Request.Query.FromRank) scan.order()).rank()) continue;
            rows.write(bytes.length);
            rows.writeBytes(bytes);
            rows.writeBytes(new byte[] {1, 0});
        }
        return new Reply.Parts(scan.id(), List.of(new Reply.Part(rows.toByteArray(), Reply.Part.END)), false);
    }

    /** All records are in the first shard, and of one epoch. */
    private static Reply records(Request.ReadOutput read) {
        List<String> keys = read.shard() == 0 ? KEYS : List.of();
        int first = read.offset() == Request.ReadOutput.OLDEST ? 0 : (int) read.offset();
        var records = new ByteArrayOutputStream();
        for (String key : keys.subList(first, keys.size())) {
            records.write(key.length() + 2);
            records.write(key.length());
            records.writeBytes(key.getBytes(StandardCharsets.UTF_8));
            records.write(0);
        }
        var batch = new Reply.OutputBatch(1, 0, records.toByteArray());
        return new Reply.OutputSlice(read.id(), 1, false, 1, 1, first, keys.size(), 0, List.of(batch));
    }
}
