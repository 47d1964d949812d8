package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.core.spi.Caller;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sender's batch is applied only if its earlier ones were. Each letter is one event. */
class PipelinedBatchesTest extends Script {
    private static final int OLD = 40;
    private static final int NEW = 70;

    private int streams;

    @BeforeEach
    void begin() {
        serve();
    }

    /** Node 0 has the first sending's events, and node 1 only checksums. After a restart so has node 0. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noNewEventIsAppliedBehindADifferenceWhereverItLies(boolean restart) {
        record Case(String stream, int node, int batchSize, int place) {}
        List<Case> cases = new ArrayList<>();
        for (int node = 0; node < 2; node++)
            for (int batchSize : List.of(1, 7, 10, 20))
                for (int place : List.of(-1, 0, 1, 19, 33, OLD - 1))
                    cases.add(new Case("s" + streams++, node, batchSize, place));
        cases.forEach(each -> send(0, each.stream, "a".repeat(OLD), OLD));
        world.timeline.runFor(3 * SECOND);
        if (restart) restartAll();

        for (Case each : cases) {
            var events = new StringBuilder("a".repeat(NEW));
            if (each.place >= 0) events.setCharAt(each.place, 'X');
            List<Reply> replies = send(each.node, each.stream, events.toString(), each.batchSize);
            within(10, () -> replies.size() == Math.ceilDiv(NEW, each.batchSize));
            world.timeline.runFor(SECOND);

            assertThat(next(each.stream)).as("%s", each).isEqualTo(each.place < 0 ? NEW : OLD);
            assertThat(replies.stream().anyMatch(reply -> reply instanceof Reply.Conflict c && c.differs()))
                    .as("%s is told", each)
                    .isEqualTo(each.place >= 0);
            // A producer stops only for the conflict of its oldest batch. For any other it goes back, and sends on.
            replies.stream()
                    .filter(Reply.Conflict.class::isInstance)
                    .findFirst()
                    .ifPresent(conflict -> assertThat(replies.subList(replies.indexOf(conflict), replies.size()))
                            .as("%s: the batches before the first conflict are answered before it", each)
                            .noneMatch(later -> later.id() < conflict.id()));
        }
    }

    /** Callers of one HTTP port share its connection. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRefusedBatchIsNotHeldAgainstATrueResendBehindIt(boolean waitsForTheRefusal) {
        send(0, "s", "a".repeat(OLD), OLD);
        world.timeline.runFor(2 * SECOND);
        List<Reply> replies = new ArrayList<>();
        Caller shared = connection(replies);

        handle(0, batch("s", 0, 20, "aX" + "a".repeat(18)).asStandalone(), shared);
        if (waitsForTheRefusal) within(5, () -> replies.size() == 1);
        handle(0, batch("s", 20, OLD, "a".repeat(20)).asStandalone(), shared);
        within(5, () -> replies.size() == 2);

        assertThat(replies).hasExactlyElementsOfTypes(Reply.Conflict.class, Reply.Committed.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void theLoserOfARaceHasNoLaterBatchApplied(int rivalsNode) {
        // A range holds 1 KiB here, so the batches make several.
        for (int length = 20; length <= 200; length += 20) {
            String stream = "s" + streams++;
            List<Reply> one = send(0, stream, "a".repeat(length), 20);
            List<Reply> rival = send(rivalsNode, stream, "X".repeat(300), 20);
            world.timeline.runFor(4 * SECOND);

            assertThat(List.of(one, rival))
                    .as("%d events", length)
                    .filteredOn(replies -> replies.stream().anyMatch(Reply.Committed.class::isInstance))
                    .singleElement()
                    .satisfies(winner -> assertThat(next(stream)).isEqualTo(20L * winner.size()));
        }
    }

    @Test
    void ofTwoBatchesThatSkipTheSameOffsetsOnlyOneIsCommitted() {
        List<Reply> one = ask(world.servers.get(0), batch("s", 0, 9, "abc"));
        List<Reply> other = ask(world.servers.get(1), batch("s", 0, 9, "XYZ"));
        within(5, () -> one.size() + other.size() == 2);

        assertThat(List.of(one.getFirst(), other.getFirst()))
                .satisfiesOnlyOnce(reply -> assertThat(reply).isInstanceOf(Reply.Committed.class))
                .satisfiesOnlyOnce(reply -> assertThat(reply).isInstanceOf(Reply.Uncompared.class));
    }

    @Test
    void aBatchAtSkippedOffsetsIsToldWhichRangeSkippedThem() {
        Request.Produce skip = batch("s", 0, 9, "a");
        answer(leader(), skip);
        CRC32C events = new CRC32C();
        events.update(skip.events());
        assertThat(((Reply.Uncompared) answer(leader(), batch("s", 2, 4, "XY"))).whole())
                .filteredOn(Reply.Checksum::skips)
                .containsExactly(new Reply.Checksum(0, 9, Reply.Checksum.ofSkipping(events.getValue())));
    }

    /** Callers of one HTTP port share its connection, so posts are never compared together. */
    @Test
    void anAlteredPostThatCannotBeComparedIsNotHeldAgainstAResendBehindIt() {
        send(0, "s", "a".repeat(OLD), OLD);
        world.timeline.runFor(3 * SECOND);
        restartAll();
        List<Reply> replies = new ArrayList<>();
        Caller shared = connection(replies);

        handle(1, batch("s", 0, 20, "aX" + "a".repeat(18)).asStandalone(), shared);
        handle(1, batch("s", 20, OLD, "a".repeat(20)).asStandalone(), shared);
        within(5, () -> replies.size() == 2);

        assertThat(replies).hasOnlyElementsOfType(Reply.Uncompared.class);
    }

    /** Only the sum of the loser's batches shows the difference, since the winner's range is cut otherwise, and is not the stream's first. */
    @Test
    void theLoserOfARaceThroughAnotherNodeHasNoLaterBatchApplied() {
        send(0, "s", "a", 1);
        world.timeline.runFor(2 * SECOND);
        List<Reply> winner = ask(world.servers.get(0), batch("s", 1, 201, "a".repeat(200)));
        untilSent(ToExecutor.Opening.class, () -> {});
        List<Reply> loser = new ArrayList<>();
        Caller connection = connection(loser);
        for (int from = 1; from < 241; from += 20) handle(1, batch("s", from, from + 20, "X".repeat(20)), connection);
        assertThat(next("s")).isOne();
        world.timeline.runFor(4 * SECOND);

        assertThat(winner).singleElement().isInstanceOf(Reply.Committed.class);
        assertThat(loser).anyMatch(Reply.Conflict.class::isInstance).noneMatch(Reply.Committed.class::isInstance);
        assertThat(next("s")).isEqualTo(201);
    }

    /** Sends a stream from its start over one connection, without waiting for an answer. */
    private List<Reply> send(int node, String stream, String letters, int batchSize) {
        List<Reply> replies = new ArrayList<>();
        Caller connection = connection(replies);
        for (int from = 0; from < letters.length(); from += batchSize) {
            int to = Math.min(letters.length(), from + batchSize);
            handle(node, batch(stream, from, to, letters.substring(from, to)), connection);
        }
        return replies;
    }

    private void handle(int node, Request.Produce batch, Caller connection) {
        Objects.requireNonNull(world.servers.get(node).incarnation()).node().handle(batch, connection);
    }

    private static Caller connection(List<Reply> replies) {
        return new RecordingCaller(replies);
    }

    private Request.Produce batch(String stream, long from, long to, String letters) {
        var events = new ByteArrayOutputStream();
        letters.chars()
                .forEach(letter ->
                        events.writeBytes(Ledger.event("e", ACCOUNT, new Ledger.Key(Ledger.TARGETS, "t"), letter)));
        return new Request.Produce(from, 0, move(0).source(), stream, from, to, letters.length(), events.toByteArray());
    }

    private long next(String stream) {
        return state.stream(new StreamId(move(0).source(), stream)).next();
    }
}
