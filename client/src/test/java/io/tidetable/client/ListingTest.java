package io.tidetable.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.wire.Packed;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.codec.Varint;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ListingTest {
    private static final int ROW_BYTES = 900_000;

    @AutoClose
    private final FakeCluster cluster = new FakeCluster();

    @Test
    void aPageOfWideRowsEndsEarlyAndTheNextGoesOnFromThere() {
        List<byte[]> keys = IntStream.range(0, 14)
                .mapToObj(i -> ("key" + i).getBytes(StandardCharsets.UTF_8))
                .sorted(Comparator.comparingLong(Partitioning::rank))
                .toList();
        Tidetable client = cluster.connect();
        cluster.script = got -> got.reply(id -> {
            if (got.request() instanceof Request.Query scan)
                return slice(id, scan.partitions().get(0) == 0 ? keys : List.of(), scan);
            return got.request() instanceof Request.Pin ? new Reply.Done(id) : new Reply.AtEpoch(id, 10);
        });

        List<byte[]> listed = new ArrayList<>();
        long cursor = Listing.NO_CURSOR;
        do {
            Listing page = client.list("t", entry -> true, Listing.MOST_ROWS, cursor);
            assertThat(page.rows()).hasSizeLessThanOrEqualTo(6);
            page.rows().forEach(entry -> listed.add(entry.key()));
            cursor = page.cursor();
        } while (cursor != Listing.NO_CURSOR);

        assertThat(listed).containsExactlyElementsOf(keys);
    }

    @ParameterizedTest
    @EnumSource(names = {"EPOCH_GONE", "NOT_OWNER"})
    void aPartitionThatHasMovedIsListedByTheNodeThatKeepsItsRows(Refusal ofTheOwner) {
        byte[] key = "key".getBytes(StandardCharsets.UTF_8);
        Tidetable client = cluster.connect();
        cluster.script = got -> {
            if (got.request() instanceof Request.Pin) got.reply(Reply.Done::new);
            else if (!(got.request() instanceof Request.Query scan)) got.reply(id -> new Reply.AtEpoch(id, 10));
            else if (scan.partitions().get(0) == 1) got.reply(id -> slice(id, List.of(), scan));
            else if (got.node() == 2) got.reply(id -> slice(id, List.of(key), scan));
            else got.refuse(got.node() == 0 ? ofTheOwner : Refusal.NOT_OWNER);
        };

        assertThat(client.list("t", entry -> true, 10, Listing.NO_CURSOR).rows())
                .extracting(Listing.Entry::key)
                .containsExactly(key);
    }

    /** All the rows from that rank on. Their fields are never read. */
    private static Reply slice(long id, List<byte[]> keys, Request.Query query) {
        long rank = ((Request.Query.FromRank) query.order()).rank();
        var rows = new ByteArrayOutputStream();
        for (byte[] key : keys) {
            if (Partitioning.rank(key) < rank) continue;
            for (byte[] part : List.of(key, new byte[ROW_BYTES])) {
                byte[] length = new byte[Varint.varintSize(part.length)];
                Packed.putVarint(length, 0, part.length);
                rows.writeBytes(length);
                rows.writeBytes(part);
            }
        }
        return new Reply.Parts(id, List.of(new Reply.Part(rows.toByteArray(), Reply.Part.END)), false);
    }
}
