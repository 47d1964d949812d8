package io.tidetable.simulator.client;

import static io.tidetable.simulator.time.Timeline.MILLI;

import io.tidetable.client.OutputCursor;
import io.tidetable.client.OutputPage;
import io.tidetable.client.OutputSlices;
import io.tidetable.client.Schema;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.catalog.Outputs;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Follows an output to the end of a run, with the real client's cursor and its merging of shards. Any failure ends a try. */
public final class Follower {
    private final Clients clients;
    private final Connections connections;
    private final String output;
    private final long longestPauseNanos;
    private final Consumer<OutputPage> pages;
    private OutputCursor cursor;

    /** @param longestPauseNanos between two pages */
    public Follower(
            Clients clients, String output, long fromEpoch, long longestPauseNanos, Consumer<OutputPage> pages) {
        this.clients = clients;
        this.connections = new Connections(clients);
        this.output = output;
        this.longestPauseNanos = longestPauseNanos;
        this.pages = pages;
        cursor = OutputCursor.fromEpoch(fromEpoch);
        pause();
    }

    private void pause() {
        clients.world.timeline.after(clients.dice.spread(20 * MILLI, longestPauseNanos), this::read);
    }

    private void read() {
        Reply.ClusterMap map = connections.map();
        if (map == null) {
            pause();
            return;
        }
        int table = map.catalog().tableIndex(Outputs.PREFIX + output);
        int limit = (int) clients.dice.spread(1, 2000);
        Map<Integer, Reply> answers = new TreeMap<>();
        IntStream.range(0, Outputs.SHARDS)
                .forEach(shard -> connections.call(
                        connections.ownerOf(
                                Outputs.partitionOf(shard, map.owners().size())),
                        id -> new Request.ReadOutput(
                                id, map.cluster(), table, shard, cursor.fromEpoch(), cursor.offset(shard), limit, 0, 0),
                        answer -> {
                            answers.put(shard, answer.reply());
                            if (answers.size() == Outputs.SHARDS)
                                take(map, table, List.copyOf(answers.values()), limit);
                        }));
    }

    private void take(Reply.ClusterMap map, int table, List<Reply> replies, int limit) {
        List<Reply.OutputSlice> slices = replies.stream()
                .filter(Reply.OutputSlice.class::isInstance)
                .map(Reply.OutputSlice.class::cast)
                .toList();
        if (slices.size() < replies.size() || slices.stream().anyMatch(Reply.OutputSlice::stale)) connections.refresh();
        if (slices.size() == replies.size()) {
            Catalog catalog = map.catalog();
            var fields = catalog.sources()
                    .get(catalog.sourceIndex(Outputs.PREFIX + output))
                    .fields();
            OutputPage page =
                    new OutputSlices(map.cluster(), new Schema(output, table, fields), cursor, slices).page(limit);
            cursor = OutputCursor.parse(page.next().toString());
            pages.accept(page);
            // A slice may be as small as one chunk, and with pauses a backlog would then outlast the run's patience.
            if (page.backlog() > 0 && !clients.active()) {
                read();
                return;
            }
        }
        pause();
    }
}
