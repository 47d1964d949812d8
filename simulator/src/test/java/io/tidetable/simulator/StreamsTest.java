package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.metadata.decision.Span;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.core.spi.Caller;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.batch.StreamState;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a producer is told about offsets that are taken. Each letter of a batch is one event. */
class StreamsTest extends Script {
    @BeforeEach
    void begin() {
        serve();
    }

    @Test
    void aBatchIsRoutedAgainAfterAnAbortOnlyIfItsProducerIsStillConnected() {
        Server other = follower();
        List<Reply> deserted = ask(leader(), move(0), true);
        List<Reply> awaited = ask(other, move(0), false);

        untilSent(ToExecutor.Opening.class, world.control::confuse);
        within(10, () -> !deserted.isEmpty() && !awaited.isEmpty());

        assertThat(deserted).singleElement().isInstanceOf(Reply.Unknown.class);
        assertThat(awaited).singleElement().isInstanceOf(Reply.Committed.class);
    }

    @Test
    void inputThatWentWithAMemberLeavesReadsStaleUntilItCanHaveBeenSentAgain() {
        Server owner = owner(partition(ACCOUNT));
        Server taker = world.servers.stream()
                .filter(server -> !server.equals(owner) && !server.equals(leader()))
                .findFirst()
                .orElseThrow();
        untilSent(ToExecutor.Tick.class, () -> {});
        world.timeline.runFor(10 * MILLI);
        ask(taker, move(0));
        world.timeline.runFor(350 * MILLI);
        taker.kill();
        world.timeline.runFor(630 * MILLI);

        var read = (Reply.Row) answer(owner, new Request.Read(0, 0, ACCOUNT.table(), ACCOUNT.bytes(), 0, false, 0));
        assertThat(state.member(taker.name)).isNull();
        assertThat(read.found()).isFalse();
        assertThat(read.stale()).isTrue();
        within(2, () -> state.layout().settled());
        // Producers get two intervals from the end of the recovery, and the tick after those makes reads fresh.
        world.timeline.runFor(3 * state.intervalNanos());
        assertThat(status().serving()).isTrue();
    }

    @Test
    void aResendOfAnySizeIsComparedByTheNodeThatTookItsEventsAndNeverTakenOnTrustByAnother() {
        assertThat(send(0, "s", 0, "abcde".repeat(4))).isInstanceOf(Reply.Committed.class);
        assertThat(send(0, "s", 20, "fghij".repeat(4))).isInstanceOf(Reply.Committed.class);

        assertDiffers(send(0, "s", 2, "X"));
        assertDiffers(send(0, "s", 18, "defX"));
        assertThat(send(0, "s", 18, "defg")).isInstanceOf(Reply.Committed.class);
        assertUncompared(send(2, "s", 18, "defX"), 18, 22);
    }

    @Test
    void aSmallResendIsComparedThroughAnyNode() {
        assertThat(send(0, "s", 0, "abcde")).isInstanceOf(Reply.Committed.class);
        assertThat(send(1, "s", 5, "fghij")).isInstanceOf(Reply.Committed.class);

        assertDiffers(send(0, "s", 2, "X"));
        assertDiffers(send(2, "s", 3, "defX"));
        assertThat(send(2, "s", 3, "defg")).isInstanceOf(Reply.Committed.class);
    }

    @Test
    void nothingOfAPostIsAppliedIfItsOverlapCannotBeCompared() {
        post(0, "s", 0, "a".repeat(40));
        restartAll();

        assertUncompared(post(1, "s", 30, "X".repeat(20)), 30, 40);
        world.timeline.runFor(2 * SECOND);
        assertThat(state.stream(id("s")).next()).isEqualTo(40);
        assertThat(post(1, "s", 40, "X".repeat(10))).isInstanceOf(Reply.Committed.class);
    }

    @Test
    void everyPostIsRecognisedAsItWasCutThroughAnyNodeAndAfterAPowerCut() {
        List<Request.Produce> posts = new ArrayList<>();
        for (int from = 0; from < 4000; from += 20)
            posts.add(batch("s", from, "abcde".repeat(4)).asStandalone());
        // The first hundred share a few ranges. The last begins at offsets that are taken.
        posts.subList(0, 100).forEach(post -> ask(world.servers.getFirst(), post));
        posts.add(batch("s", 3995, "abcdef").asStandalone());
        for (Request.Produce post : posts.subList(100, posts.size()))
            assertThat(answer(world.servers.getFirst(), post)).isInstanceOf(Reply.Committed.class);
        restartAll();

        for (Request.Produce post : posts) {
            assertThat(answer(world.servers.get(1), post)).isInstanceOf(Reply.Committed.class);
            assertDiffers(post(2, "s", post.from(), "X".repeat(post.count())));
        }
    }

    @Test
    void anEmptyBatchByItselfCannotSkipTheOffsetsOfAStreamWithoutGaps() {
        send(0, "s", 0, "ab");
        var skip = new Request.Produce(0, 0, id("s").source(), "s", 2, 1000, 0, new byte[0]);

        assertThat(((Reply.Refused) answer(leader(), skip.asStandalone())).reason())
                .isEqualTo(Refusal.INVALID);
        assertThat(send(0, "s", 2, "c")).isInstanceOf(Reply.Committed.class);
        var state = new StreamState(new byte[] {1});
        var setsState = new Request.Produce(0, 0, id("s").source(), "s", 3, 4, 0, new byte[0], 0, state);
        assertThat(answer(leader(), setsState.asStandalone())).isInstanceOf(Reply.Committed.class);
    }

    @Test
    void noneOfABatchIsAppliedIfItsOverlapDiffers() {
        send(0, "s", 0, "abcde");

        assertDiffers(send(1, "s", 4, "Xfg"));
        assertThat(state.stream(id("s")).next()).isEqualTo(5);
        assertThat(((Reply.Committed) send(1, "s", 4, "efg")).nextOffset()).isEqualTo(7);
    }

    @Test
    void ofTwoProducersThatRaceForOffsetsTheLoserIsTold() {
        send(0, "s", 0, "ab");
        List<Reply> one = ask(world.servers.get(0), batch("s", 2, "cdefg"));
        List<Reply> other = ask(world.servers.get(0), batch("s", 2, "XY"));
        within(5, () -> one.size() + other.size() == 2);

        assertThat(one.getFirst()).isInstanceOf(Reply.Committed.class);
        assertDiffers(other.getFirst());
    }

    @Test
    void aResendIsAnsweredThoughTheNodeThatKnewHasDied() {
        send(0, "s", 0, "abcde");
        world.servers.getFirst().cutPower();

        assertThat(send(1, "s", 1, "bc")).isInstanceOf(Reply.Committed.class);
    }

    @Test
    void theFirstEventAndWholeRangesAreStillComparedAfterAPowerCut() {
        for (int from = 0; from < 100; from += 5) send(0, "s", from, "abcde");
        restartAll();

        assertDiffers(send(1, "s", 0, "X"));
        assertDiffers(send(1, "s", 0, "abcdX"));
        assertDiffers(send(1, "s", 95, "abcdX"));
        assertUncompared(send(1, "s", 0, "ab"), 1, 2);
        assertThat(send(1, "s", 0, "abcde".repeat(20))).isInstanceOf(Reply.Committed.class);
        assertDiffers(send(1, "s", 0, "abcde".repeat(2) + "abXde" + "abcde".repeat(17)));
    }

    @Test
    void theLatestEventsAndBatchesAreStillComparedAloneAfterAPowerCut() {
        send(0, "s", 0, "abcde");
        for (int from = 0; from < 30; from += 10) ask(world.servers.getFirst(), batch("t", from, "abcdefghij"));
        within(5, () -> state.stream(id("t")).next() == 30);
        restartAll();

        assertDiffers(send(1, "s", 2, "X"));
        assertThat(send(1, "s", 2, "cd")).isInstanceOf(Reply.Committed.class);
        assertDiffers(send(1, "t", 10, "abcdefghiX"));
        assertThat(send(1, "t", 10, "abcdefghij")).isInstanceOf(Reply.Committed.class);
    }

    @Test
    void whatCannotBeComparedIsNeverAnsweredAsCommitted() {
        send(0, "s", 0, "a".repeat(20));
        send(0, "s", 20, "bc");
        restartAll();

        assertUncompared(send(1, "s", 2, "X"), 2, 3);
        assertUncompared(send(1, "s", 18, "aabcd"), 18, 20);
        assertThat(state.stream(id("s")).next()).isEqualTo(23);
        Request.Produce one = batch("s", 0, "X");
        assertUncompared(answer(leader(), new Request.Produce(0, 0, one.source(), "s", 5, 9, 1, one.events())), 5, 9);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void consecutiveBatchesAreComparedTogetherAndNoneBehindADifferenceIsApplied(boolean same) {
        send(0, "s", 0, "a".repeat(30));
        restartAll();

        List<Reply> replies = new ArrayList<>();
        Caller connection = connection(replies::add);
        var node = Objects.requireNonNull(leader().incarnation()).node();
        node.handle(batch("s", 0, "a".repeat(10)), connection);
        node.handle(batch("s", 10, (same ? "a" : "X") + "a".repeat(9)), connection);
        node.handle(batch("s", 20, "a".repeat(10)), connection);
        node.handle(batch("s", 30, "b"), connection);
        within(5, () -> replies.size() == 4);
        world.timeline.runFor(2000 * MILLI);

        assertThat(replies).filteredOn(Reply.Conflict.class::isInstance).hasSize(same ? 0 : 1);
        assertThat(state.stream(id("s")).next()).isEqualTo(same ? 31 : 30);

        node.handle(batch("s", 30, "b"), connection);
        within(5, () -> replies.size() == 5);
        assertThat(replies.getLast()).as("a sender that has heard goes on").isInstanceOf(Reply.Committed.class);
    }

    private static Caller connection(Consumer<Reply> replies) {
        return new Caller() {
            @Override
            public void reply(Reply reply) {
                replies.accept(reply);
            }

            @Override
            public String account() {
                return "";
            }
        };
    }

    @Test
    void aRestoredStreamIsComparedAsTheBackedUpOneWas() {
        for (int from = 0; from < 100; from += 20) send(0, "s", from, "abcde".repeat(4));
        Reply.StreamChecksums backup = state.stream(id("s")).checksumsAt(state.committed());
        var copy = new Reply.StreamChecksums(new Reply.StreamOffset(id("t").source(), "t", 100), backup.checksums());
        assertThat(answer(leader(), new Request.RestoreStream(0, 0, copy))).isInstanceOf(Reply.Committed.class);
        send(0, "t", 100, "f");
        send(0, "s", 100, "f");

        assertDiffers(send(1, "t", 0, "X"));
        assertDiffers(send(1, "t", 40, "X".repeat(20)));
        assertThat(send(1, "t", 40, "abcde".repeat(4))).isInstanceOf(Reply.Committed.class);
        assertThat(state.stream(id("t")).whole())
                .matches(Span::checked)
                .isEqualTo(state.stream(id("s")).whole());
    }

    @Test
    void closedStreamsAreForgottenAndStayRefused() {
        for (String stream : List.of("old-1", "old-2", "new-1")) send(0, stream, 0, "ab");
        List<Reply> behindAGap = ask(world.servers.get(1), batch("old-2", 9, "j"));
        var closure = new Request.Produce(0, 0, id("").source(), "old-*", 0, Request.Produce.CLOSED, 0, new byte[0]);
        assertThat(answer(world.servers.get(2), closure)).isInstanceOf(Reply.Committed.class);
        within(5, () -> !behindAGap.isEmpty());
        restartAll();

        assertThat(behindAGap.getFirst()).isNotInstanceOf(Reply.Committed.class);
        assertThat(state.streams()).map(at -> at.stream().name()).containsExactly("new-1", "old-*");
        for (String stream : List.of("old-1", "old-3"))
            assertThat(((Reply.Refused) send(3, stream, 0, "ab")).message()).contains("closed for good");
        assertThat(((Reply.Committed) send(3, "new-1", 2, "c")).nextOffset()).isEqualTo(3);
        assertThat(answer(world.servers.get(2), closure)).isInstanceOf(Reply.Committed.class);
    }

    private static void assertUncompared(Reply reply, long from, long to) {
        assertThat(reply)
                .isInstanceOfSatisfying(
                        Reply.Uncompared.class,
                        overlap -> assertThat(List.of(overlap.from(), overlap.to()))
                                .containsExactly(from, to));
    }

    private static void assertDiffers(Reply reply) {
        assertThat(reply)
                .isInstanceOfSatisfying(
                        Reply.Conflict.class,
                        conflict -> assertThat(conflict.differs()).isTrue());
    }

    private Reply send(int node, String stream, long from, String letters) {
        return answer(world.servers.get(node), batch(stream, from, letters));
    }

    private Reply post(int node, String stream, long from, String letters) {
        return answer(world.servers.get(node), batch(stream, from, letters).asStandalone());
    }

    private Request.Produce batch(String stream, long from, String letters) {
        var events = new ByteArrayOutputStream();
        letters.chars()
                .forEach(letter -> events.writeBytes(Ledger.event(
                        "e", new Ledger.Key(Ledger.ACCOUNTS, "a"), new Ledger.Key(Ledger.TARGETS, "t"), letter)));
        return new Request.Produce(
                0,
                0,
                id(stream).source(),
                stream,
                from,
                from + letters.length(),
                letters.length(),
                events.toByteArray());
    }

    private StreamId id(String stream) {
        return new StreamId(state.job().catalog().sourceIndex("moves"), stream);
    }
}
