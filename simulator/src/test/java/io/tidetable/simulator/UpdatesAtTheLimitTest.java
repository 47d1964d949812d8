package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.JobBuilder;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Packed;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Saved updates commit although their work fits neither in memory nor on disk. */
class UpdatesAtTheLimitTest extends SmallEpochs {
    private static final long ROOM_BYTES = 100_000;

    /** A row that is nearly all key cannot be spilled. */
    private static final String LONG = "x".repeat(1000);

    private int requests;

    UpdatesAtTheLimitTest() {
        super(UpdatesAtTheLimitTest::define, withoutStandbys(5, 5, 2), 24 << 10);
    }

    private static void define(JobBuilder job) {
        var lists = job.table("lists");
        var size = lists.integer("size");
        var changes = lists.changes();
        var newSize = changes.after(size);
        var entry = job.schema("entry");
        var name = entry.string("name");
        var members = job.table("members");
        var times = members.integer("times");
        changes.flatMap(entry, (change, out) -> {
                    for (int i = 0; i < change.get(newSize); i++) {
                        var member = out.blank();
                        member.set(name, i + LONG);
                        out.emit(member);
                    }
                })
                .keyBy(name)
                .fold("members", members, (_, row, _) -> row.add(times, 1));

        var models = job.table("models");
        models.integer("mark");
        models.floats("weights", 1000);
        var pages = job.table("pages");
        pages.integer("mark");
        pages.string("text", 4000);
    }

    @BeforeEach
    void writeOneEvent() {
        serve();
        answer(leader(), move(0));
    }

    @Test
    void changesThatFindNoRoomBecomeDeadLettersAndADeleteBehindThemCommits() {
        saveAListThatDoesNotFit();
        assertThat(await(List.of(update(ACCOUNT)))).singleElement().isInstanceOf(Reply.Saved.class);

        world.timeline.runFor(70 * SECOND);

        assertThat(has(key("lists", "l"))).isTrue();
        assertThat(has(ACCOUNT)).isFalse();
        assertThat(rowsOf("members")).isZero();
        assertThat(rowsOf(Catalog.DEAD_LETTERS)).isOne();
    }

    @Test
    void noChangeIsGivenUpIfRoomComesInTime() {
        saveAListThatDoesNotFit();
        world.timeline.runFor(40 * SECOND);

        world.servers.forEach(server -> server.handicaps.mostRowBytes = Long.MAX_VALUE);
        world.timeline.runFor(30 * SECOND);

        assertThat(rowsOf("members")).isEqualTo(2000);
        assertThat(rowsOf(Catalog.DEAD_LETTERS)).isZero();
    }

    /** P4 and P6: a tick whose epoch cannot run has not caught up with anything. */
    @Test
    void meanwhileNoSyncOrFreshReadLacksTheUpdate() {
        long stamp = saveAListThatDoesNotFit();

        for (int second = 0; second < 20; second++) {
            List<Reply> syncs = ask(follower(), new Request.Sync(0, 2000));
            world.timeline.runFor(2 * SECOND);
            assertThat(state.committed()).isLessThan(stamp);
            assertThat(syncs).allMatch(Reply.Refused.class::isInstance);
            var read = new Request.Read(0, 0, ACCOUNT.table(), ACCOUNT.bytes(), 0, false, 0);
            assertThat(((Reply.Row) answer(owner(partition(ACCOUNT)), read)).stale())
                    .isTrue();
        }
    }

    @Test
    void withAFullDiskOnlyAsManyWideRowsAreAcknowledgedAsFit() {
        leaveLittleRoom();
        markUntilRefused("models");
    }

    @Test
    void theSameHoldsForColdRowsThatUpdatesBringBack() {
        leaveLittleRoom();
        var text = new RowUpdate.Edit(1, false, Packed.sized(LONG.repeat(4).getBytes(StandardCharsets.UTF_8)));
        world.servers.forEach(server -> server.handicaps.mostRowBytes += 2 * ROOM_BYTES);
        for (int row = 0; row < 1000; row++) {
            update(key("pages", "k" + row), text);
            world.timeline.runFor(SECOND / 20);
        }
        world.timeline.runFor(5 * SECOND);
        assertThat(rowsOf("pages")).isEqualTo(1000);

        markUntilRefused("pages");
    }

    @Test
    void aBurstOfDeletesCommitsAlthoughItsTombstonesOutgrowARound() {
        List<Ledger.Key> keys = IntStream.range(0, 1500)
                .mapToObj(row -> key("members", row + LONG))
                .toList();
        await(keys.stream().map(key -> update(key, set(1))).toList());
        world.timeline.runFor(3 * SECOND);
        leaveLittleRoom();

        assertThat(await(keys.stream().map(this::update).toList())).allMatch(Reply.Saved.class::isInstance);
        world.timeline.runFor(5 * SECOND);

        assertThat(rowsOf("members")).isZero();
    }

    private void markUntilRefused(String table) {
        world.servers.forEach(server -> server.handicaps.spillDiskIsFull = true);

        List<Reply> answers = await(IntStream.range(0, 1000)
                .mapToObj(row -> update(key(table, "k" + row), set(1)))
                .toList());
        world.timeline.runFor(5 * SECOND);

        assertThat(answers)
                .filteredOn(Reply.Saved.class::isInstance)
                .isNotEmpty()
                .allMatch(saved -> ((Reply.Saved) saved).stamp() <= state.committed());
        assertThat(answers).anyMatch(Reply.Refused.class::isInstance);
    }

    private long saveAListThatDoesNotFit() {
        leaveLittleRoom();
        var saved = (Reply.Saved)
                await(List.of(update(key("lists", "l"), set(2000)))).getFirst();
        world.timeline.runFor(5 * SECOND);
        assertThat(status().problems()).anyMatch(line -> line.contains("must wait for memory"));
        return saved.stamp();
    }

    private void leaveLittleRoom() {
        for (Server server : world.servers)
            server.handicaps.mostRowBytes =
                    Objects.requireNonNull(server.incarnation()).rowBytes() + ROOM_BYTES;
    }

    /** Without edits it is a delete. */
    private List<Reply> update(Ledger.Key key, RowUpdate.Edit... edits) {
        byte[] body =
                RowUpdate.CODEC.encode(new RowUpdate(key.table(), key.bytes(), edits.length == 0, List.of(edits)));
        return ask(owner(partition(key)), new Request.Update(0, 0, 7, requests++, Request.Update.CALLER_KEY, body));
    }

    private List<Reply> await(List<List<Reply>> calls) {
        within(5, () -> calls.stream().noneMatch(List::isEmpty));
        return calls.stream().map(List::getFirst).toList();
    }

    private static RowUpdate.Edit set(long value) {
        return new RowUpdate.Edit(0, false, Ledger.varint(2 * value));
    }

    private Ledger.Key key(String table, String key) {
        return new Ledger.Key(state.job().catalog().tableIndex(table), key);
    }

    private boolean has(Ledger.Key key) {
        return ((Reply.Row) read(key, state.committed())).found();
    }

    private long rowsOf(String table) {
        return status().nodes().stream()
                .flatMap(node -> node.load().tables().stream())
                .filter(size -> size.name().equals(table))
                .mapToLong(size -> size.rows())
                .sum();
    }
}
