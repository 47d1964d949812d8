package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.IntegerField;
import io.tidetable.api.JobBuilder;
import io.tidetable.api.MutableTuple;
import io.tidetable.api.Schema;
import io.tidetable.api.Source;
import io.tidetable.api.StringField;
import io.tidetable.api.Table;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.simulator.job.Extra;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.job.LedgerJob;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.batch.Predecessor;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** R4: a batch is folded after the events that it names, as an HTTP port's pipelined posts do. */
class PredecessorsTest extends Script {
    private static final int POSTS = 12;

    /** An event with this amount makes so many copies, and its batch is then large. */
    private static final int COPIES = 2000;

    /** Their names descend, so that they are posted against the usual order. */
    private static final List<String> STREAMS = List.of("web", "tv", "app");

    PredecessorsTest() {
        super(Mode.FAULTS, Extra.NONE, PredecessorsTest::keepTrails, setup(5, 5, 2, false));
    }

    @BeforeEach
    void begin() {
        serve();
    }

    @Test
    void postsThroughSeveralNodesShareAnEpochAndAreFoldedAsIfSentOneAtATime() {
        // The last post arrives first.
        List<List<Reply>> replies = IntStream.range(0, POSTS)
                .map(n -> POSTS - 1 - n)
                .mapToObj(n -> ask(world.servers.get(n % STREAMS.size()), inTurn(n, "together", 0)))
                .toList();
        within(5, () -> replies.stream().noneMatch(List::isEmpty));
        assertThat(replies.stream()
                        .map(reply -> ((Reply.Committed) reply.getFirst()).epoch())
                        .distinct())
                .hasSize(1);

        for (int n = 0; n < POSTS; n++)
            assertThat(answer(leader(), inTurn(n, "apart", POSTS / STREAMS.size())))
                    .isInstanceOf(Reply.Committed.class);
        assertThat(trail("together")).isNotZero().isEqualTo(trail("apart"));
    }

    @Test
    void postsOfOneStreamDoNotShareAnEpochOnceADeployLetsThemOvertake() {
        ask(leader(), new AdminRequest.Deploy(0, LedgerJob.version(2)));
        List<List<Reply>> replies = IntStream.range(0, POSTS)
                .mapToObj(n -> ask(leader(), post("web", n, "together", 2 + n, after("web", n))))
                .toList();
        within(15, () -> replies.stream().noneMatch(List::isEmpty));

        for (int n = 0; n < POSTS; n++)
            assertThat(answer(leader(), post("app", n, "apart", 2 + n))).isInstanceOf(Reply.Committed.class);
        assertThat(trail("together")).isNotZero().isEqualTo(trail("apart"));
    }

    @Test
    void postsOfOneStreamShareAnEpochIfTheyCannotOvertake() {
        List<List<Reply>> replies = IntStream.range(0, POSTS)
                .mapToObj(n -> ask(leader(), post("web", n, "a", 2, after("web", n))))
                .toList();
        within(5, () -> replies.stream().noneMatch(List::isEmpty));

        assertThat(replies)
                .extracting(reply -> ((Reply.Committed) reply.getFirst()).epoch())
                .containsOnly(state.committed());
    }

    @Test
    void aPostWhosePredecessorDoesNotComeIsTurnedBackAndNotApplied() {
        var refused = (Reply.Refused) answer(leader(), post("app", 0, "a", 2, after("web", 1)));
        assertThat(refused.reason()).isEqualTo(Refusal.BUSY);
        assertThat(answer(leader(), post("web", 0, "a", 2))).isInstanceOf(Reply.Committed.class);
        world.timeline.runFor(2 * SECOND);
        assertThat(state.stream(new StreamId(notes(), "app")).next()).isZero();

        assertThat(answer(leader(), post("app", 0, "a", 2, after("web", 1)))).isInstanceOf(Reply.Committed.class);
    }

    @Test
    void aLargePostGetsNoEpochOfItsOwnBeforeItsPredecessorHasCommitted() {
        Request.Produce large = post("app", 0, "a", COPIES, after("web", 1));
        assertThat(((Reply.Refused) answer(leader(), large)).reason()).isEqualTo(Refusal.BUSY);

        List<Reply> second = ask(leader(), large);
        var first = (Reply.Committed) answer(leader(), post("web", 0, "a", 2));
        within(10, () -> !second.isEmpty());
        assertThat(((Reply.Committed) second.getFirst()).epoch()).isGreaterThan(first.epoch());
    }

    @Test
    void postsThatNameEachOtherDoNotWaitForGood() {
        List<Reply> first = ask(leader(), post("app", 0, "a", 2, after("web", 1)));
        List<Reply> second = ask(follower(), post("web", 0, "a", 2, after("app", 1)));
        within(5, () -> !first.isEmpty() && !second.isEmpty());

        assertThat(List.of(first.getFirst(), second.getFirst())).hasOnlyElementsOfType(Reply.Refused.class);
    }

    /** The nth of the posts that go to the streams by turns, from that offset on. */
    private Request.Produce inTurn(int n, String account, long start) {
        Predecessor[] before = IntStream.range(Math.max(0, n - STREAMS.size() + 1), n)
                .mapToObj(m -> after(STREAMS.get(m % STREAMS.size()), start + m / STREAMS.size() + 1))
                .toArray(Predecessor[]::new);
        return post(STREAMS.get(n % STREAMS.size()), start + n / STREAMS.size(), account, 2 + n, before);
    }

    private Predecessor after(String stream, long to) {
        return new Predecessor(notes(), stream, to);
    }

    private int notes() {
        return state.job().catalog().sourceIndex("notes");
    }

    private Request.Produce post(String stream, long offset, String account, long amount, Predecessor... after) {
        var key = new Ledger.Key(Ledger.ACCOUNTS, account);
        byte[] event = Ledger.event("id", key, key, amount);
        var batch = new Request.Produce(0, 0, notes(), stream, offset, offset + 1, 1, event).asStandalone();
        return batch.with(batch.options().following(List.of(after)));
    }

    /** It depends on the order of the account's events in all stages. */
    private long trail(String account) {
        var row = (Reply.Row)
                read(new Ledger.Key(state.job().catalog().tableIndex("trails"), account), state.committed());
        return Ledger.row(row.row(), 0, row.row().length)[0];
    }

    /** Two rounds. In version 2 both write the trail, so a later event would overtake an earlier one of its epoch. */
    private static void keepTrails(JobBuilder job) {
        Source notes = job.source("notes");
        notes.key("id");
        StringField account = notes.key("account");
        StringField target = notes.key("target");
        IntegerField amount = notes.integer("amount");
        Table trails = job.table("trails");
        IntegerField trail = trails.integer("trail");
        Table senders = job.table("senders");
        IntegerField last = senders.integer("last");
        notes.keyBy(account)
                .fold("send", senders, (note, row, context) -> {
                    row.set(last, note.get(amount));
                    context.emit(note);
                })
                .keyBy(target)
                .fold("note", trails, (note, row, _) -> row.set(trail, row.get(trail) * 3 + note.get(amount)));
        Schema copy = job.schema("copy");
        StringField text = copy.string("text");
        Table copies = job.table("copies");
        IntegerField count = copies.integer("count");
        notes.filter(note -> note.get(amount) == COPIES)
                .flatMap(copy, (_, out) -> {
                    for (int n = 0; n < COPIES; n++) {
                        MutableTuple one = out.blank();
                        one.set(text, "x".repeat(1000));
                        out.emit(one);
                    }
                })
                .keyBy(text)
                .fold("count", copies, (_, row, _) -> row.add(count, 1));
        if (job.intParameter("version", 1) == 2)
            notes.keyBy(target).fold("double", trails, (_, row, _) -> row.set(trail, row.get(trail) * 2));
    }
}
