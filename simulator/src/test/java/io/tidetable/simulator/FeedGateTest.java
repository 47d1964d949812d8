package io.tidetable.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.Flow;
import io.tidetable.api.JobBuilder;
import io.tidetable.api.StringField;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.core.spi.input.Sources;
import io.tidetable.simulator.job.Extra;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.job.LedgerJob;
import io.tidetable.simulator.time.Timeline;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Deployment;
import io.tidetable.wire.Duty;
import io.tidetable.wire.Packed;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;
import io.tidetable.wire.batch.StreamState;
import io.tidetable.wire.jobs.Feed;
import io.tidetable.wire.jobs.FeedPosition;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a follower may do while one of its feeds has sent only a part. The script plays the feeds. */
class FeedGateTest extends Script {
    private static final int WITH_CENTS = 7;
    private static final String MEMBERS = "feed:members";
    private static final String BANS = "feed:bans";
    private static final String PLAYS = "plays";

    private static final int WITH_STAFF = 5;
    private static final int WITH_DAYS = 9;
    private static final int EMPTY = 11;
    private static final int WITH_AUDITS = 13;

    private static final int TIMER_SECONDS = 30;

    private int updates;

    /** By source, how far its feed is behind. */
    private final Map<String, Long> lagNanos = new HashMap<>();

    /** Says what the feeds of the copies would. */
    private final class CopyFeeds implements Sources {
        private Catalog catalog = new Catalog(1, List.of(), List.of());

        @Override
        public void follow(Plan plan, Positions positions) {
            catalog = plan.catalog();
        }

        @Override
        public Lag lag() {
            return new Lag(
                    false,
                    0,
                    catalog.feeds().followed().stream()
                            .filter(Feed::fillsCopy)
                            .map(feed -> new Sent(
                                    catalog.sourceIndex(feed.source()),
                                    Feed.STREAM,
                                    List.of(new Step(Long.MAX_VALUE, lagNanos.getOrDefault(feed.source(), 0L)))))
                            .toList());
        }
    }

    FeedGateTest() {
        super(Mode.FAULTS, Extra.NONE, FeedGateTest::follower, setup(5, 5, 2, false));
    }

    /** Plays, timers, and the changes of a table and of another copy all look members up, and note those that they miss. */
    private static void follower(JobBuilder job) {
        if (job.intParameter("version", 1) == EMPTY) return;
        var bans = job.copyOf("their_bans", "bans");
        bans.integer("level");
        var members = job.copyOf("their_members", "members");
        members.integer("level");
        var missed = job.table("missed");
        var misses = missed.integer("times");
        int[] stages = {0};
        BiConsumer<Flow, StringField> check = (flow, key) -> flow.keyBy(key)
                .lookUp("check" + ++stages[0], members, (record, row, context) -> {
                    if (!row.exists()) context.emit(record);
                })
                .keyBy(key)
                .fold("miss" + stages[0], missed, (_, row, _) -> row.add(misses, 1));
        check.accept(bans.changes(), bans.changes().key());
        if (job.intParameter("version", 1) == WITH_DAYS) {
            bans.changes().after(bans.integer("days"));
            var extended = job.table("extended");
            var times = extended.integer("times");
            bans.changes().keyBy(bans.changes().key()).fold("extend", extended, (_, row, _) -> row.add(times, 1));
        }
        var due = job.table("checks").timer("due");
        check.accept(due.onFire("fire", (timer, _, context) -> context.emit(timer)), due.key());
        var notes = job.table("notes");
        notes.integer("count");
        check.accept(notes.changes().filter(_ -> true), notes.changes().key());
        var scores = job.table("scores");
        scores.publish(Duration.ofMinutes(1), scores.integer("score"));

        var plays = job.follow(PLAYS);
        var viewer = plays.key("key");
        var at = plays.integer("at");
        if (job.intParameter("version", 1) == WITH_CENTS) plays.integer("cents");
        check.accept(plays, viewer);
        var seen = job.table("seen");
        var count = seen.integer("count");
        plays.keyBy(viewer)
                .inEventTime(plays.eventTime(at, Duration.ofMillis(1)).waitForStreams(Duration.ZERO), at)
                .fold("see", seen, (_, row, _) -> row.add(count, 1));

        if (job.intParameter("version", 1) == WITH_AUDITS) {
            var audits = job.source("audits");
            var torn = job.table("torn");
            var times = torn.integer("times");
            BiConsumer<Flow, StringField> lookTwice = (flow, key) -> flow.keyBy(key)
                    .lookUp("absent" + ++stages[0], members, (record, row, context) -> {
                        if (!row.exists()) context.emit(record);
                    })
                    .keyBy(key)
                    .lookUp("present" + stages[0], members, (record, row, context) -> {
                        if (row.exists()) context.emit(record);
                    })
                    .keyBy(key)
                    .fold("tear" + stages[0], torn, (_, row, _) -> row.add(times, 1));
            lookTwice.accept(audits, audits.key("key"));
            lookTwice.accept(plays, viewer);
        }

        if (job.intParameter("version", 1) != WITH_STAFF) return;
        var staff = job.copyOf("their_staff", "staff");
        staff.integer("level");
        notes.changes()
                .keyBy(notes.changes().key())
                .lookUp("check_staff", staff, (record, row, context) -> {
                    if (!row.exists()) context.emit(record);
                })
                .keyBy(notes.changes().key())
                .fold("miss_staff", missed, (_, row, _) -> row.add(misses, 1));
    }

    @BeforeEach
    void begin() {
        world.servers.forEach(server -> server.sources = new CopyFeeds());
        serve();
    }

    @Test
    void aFollowedOutputAndAnotherCopysChangesWaitForTheCopy() {
        List<Reply> play = produce(follower(), batch(PLAYS, true, "ann", 2));
        List<Reply> ban = produce(follower(), batch(BANS, true, "ann", 1));
        feed(MEMBERS, false, "bob", 1);
        world.timeline.runFor(2 * Timeline.SECOND);
        feed(MEMBERS, true, "ann", 1);
        within(10, () -> !play.isEmpty() && !ban.isEmpty());

        assertThat(List.of(play.getFirst(), ban.getFirst())).allMatch(Reply.Committed.class::isInstance);
        assertThat(has("missed", "ann")).isFalse();
        assertThat(has("bans", "ann")).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"auditor", "visitor", Feed.STREAM})
    void twoLookUpsOfOneEventFindOneUpstreamEpoch(String stream) {
        assertThat(answer(leader(), deploy(WITH_AUDITS))).isInstanceOf(Reply.Done.class);
        load();
        feed(PLAYS, true, "ann", 2);
        int audits = state.job().catalog().sourceIndex("audits");
        byte[] audit = Packed.sized(Packed.sized("eve".getBytes(StandardCharsets.UTF_8)));
        List<Reply> event = ask(
                follower(),
                stream.equals(Feed.STREAM)
                        ? batch(PLAYS, true, "eve", 2)
                        : new Request.Produce(0, 0, audits, stream, 0, 1, 1, audit, 0, StreamState.NONE));
        List<Reply> member = ask(follower(), batch(MEMBERS, true, "eve", 1));
        within(10, () -> !event.isEmpty() && !member.isEmpty());

        assertThat(((Reply.Committed) event.getFirst()).epoch())
                .isEqualTo(((Reply.Committed) member.getFirst()).epoch());
        assertThat(has("torn", "eve")).isFalse();
        assertThat(has("missed", "eve")).isFalse();
    }

    @Test
    void timersWaitForTheCopyAndThenFire() {
        feed(MEMBERS, false, "bob", 1);
        update("checks", "ann");
        update("checks", "stranger");
        world.timeline.runFor(2 * Timeline.SECOND);
        load();

        assertThat(has("missed", "ann")).isFalse();
        assertThat(has("missed", "stranger")).isTrue();
    }

    @Test
    void theWatermarkWaitsForAllPartsOfAnUpstreamEpoch() {
        load();
        answer(follower(), batch(PLAYS, false, new byte[0]));
        feed(PLAYS, false, "newer", 100);
        world.timeline.runFor(2 * Timeline.SECOND);
        feed(PLAYS, true, "older", 20);
        world.timeline.runFor(2 * Timeline.SECOND);

        assertThat(has("seen", "older")).isTrue();
        assertThat(status().counters().deadLetters()).isZero();
    }

    @Test
    void onlyUpdatesThatWouldLookTheCopyUpAreRefused() {
        assertThat(update("notes", "ann"))
                .isInstanceOfSatisfying(
                        Reply.Refused.class,
                        refused -> assertThat(refused.reason()).isEqualTo(Refusal.BUSY));
        assertThat(update("scores", "ann")).isInstanceOf(Reply.Saved.class);
        load();
        assertThat(update("notes", "ann")).isInstanceOf(Reply.Saved.class);
    }

    @Test
    void anErasingDeleteWaitsForTheCopyToo() {
        assertThat(erase("notes", "ann"))
                .isInstanceOfSatisfying(
                        Reply.Refused.class,
                        refused -> assertThat(refused.reason()).isEqualTo(Refusal.BUSY));
        assertThat(erase("scores", "ann")).isInstanceOf(Reply.Saved.class);
        assertThat(erase("members", "bob")).isInstanceOf(Reply.Saved.class);

        load();
        assertThat(erase("notes", "ann")).isInstanceOf(Reply.Saved.class);
        world.timeline.runFor(2 * Timeline.SECOND);
        assertThat(has("missed", "ann")).isFalse();
    }

    @Test
    void aBatchThatWasPackedForFewerFieldsIsRefusedAfterTheDeploy() {
        load();
        long epoch = state.committed();
        within(10, () -> state.committed() > epoch);
        Request.Produce packed = batch(PLAYS, true, "ann", 2);
        List<Reply> waiting = ask(follower(), packed);
        answer(leader(), new AdminRequest.Deploy(0, LedgerJob.deployment(LedgerJob.version(WITH_CENTS))));
        within(10, () -> !waiting.isEmpty());

        assertThat(waiting.getFirst()).isInstanceOf(Reply.Refused.class);
        assertThat(answer(follower(), packed)).isInstanceOf(Reply.Refused.class);
    }

    @Test
    void aFeedCannotTakeTheTurnOfOneThatIsHalfWay() {
        load();
        feed(PLAYS, false, "ann", 2);
        assertThat(answer(follower(), batch(BANS, false, new byte[0]))).isInstanceOf(Reply.Refused.class);
        feed(PLAYS, true, "ann", 4);
        assertThat(answer(follower(), batch(BANS, false, new byte[0]))).isInstanceOf(Reply.Committed.class);
    }

    @Test
    void noUpdateAroundADeployLooksUpTheNewCopy() {
        load();
        long epoch = state.committed();
        within(10, () -> state.committed() > epoch);
        assertThat(update("notes", "ann")).isInstanceOf(Reply.Saved.class);
        List<Reply> deployed = ask(leader(), deploy(WITH_STAFF));
        for (int sent = 0; deployed.isEmpty(); sent++) update("notes", "ann", sent % 2 == 0);
        world.timeline.runFor(2 * Timeline.SECOND);

        assertThat(deployed.getFirst()).isInstanceOf(Reply.Done.class);
        assertThat(has("missed", "ann")).isFalse();
        assertThat(status().counters().deadLetters()).isZero();
        feed("feed:staff", true, "ann", 1);
        world.timeline.runFor(Timeline.SECOND);
        assertThat(update("notes", "ann")).isInstanceOf(Reply.Saved.class);
    }

    @Test
    void aDeployOverAHungJobIsRefusedIfItAddsACopyAndGetsInAfterOneThatDoesNot() {
        hangWithASavedUpdate();

        assertThat(slowAnswer(deploy(WITH_STAFF)))
                .isInstanceOfSatisfying(
                        Reply.Refused.class,
                        refused ->
                                assertThat(refused.message()).endsWith("--drop updates:notes --drop updates:scores"));
        long epoch = state.committed();
        ask(leader(), deploy(1));
        within(60, () -> state.committed() > epoch);
        world.timeline.runFor(10 * Timeline.SECOND);
        assertThat(slowAnswer(deploy(WITH_STAFF))).isInstanceOf(Reply.Done.class);

        assertThat(has("missed", "stranger")).as("the change was looked up").isTrue();
        assertThat(status().counters().deadLetters()).isZero();
    }

    @Test
    void thatDeployGetsInAtOnceIfItsDeadLettersAreAccepted() {
        hangWithASavedUpdate();
        long epoch = state.committed();

        var accepting = Deployment.of(LedgerJob.version(WITH_STAFF))
                .dropping(List.of(Duty.parse("updates:notes"), Duty.parse("updates:scores")));
        ask(leader(), new AdminRequest.Deploy(0, accepting));
        within(60, () -> state.committed() > epoch);
        world.timeline.runFor(2 * Timeline.SECOND);

        assertThat(has("notes", "stranger")).isTrue();
        assertThat(has("missed", "stranger")).isFalse();
        assertThat(status().counters().deadLetters()).isOne();
    }

    private void hangWithASavedUpdate() {
        load();
        answer(leader(), deploy(LedgerJob.HANGING_VERSION));
        world.timeline.runFor(Timeline.SECOND);
        assertThat(update("notes", "stranger")).isInstanceOf(Reply.Saved.class);
    }

    private Reply slowAnswer(AdminRequest.Deploy deploy) {
        List<Reply> replies = ask(leader(), deploy);
        within(60, () -> !replies.isEmpty());
        return replies.getFirst();
    }

    @Test
    void aResumedFollowerWaitsUntilItsCopiesHaveCaughtUp() {
        load();
        feed(PLAYS, true, "ann", 2);
        assertThat(answer(leader(), new AdminRequest.Pause(0, true))).isInstanceOf(Reply.Done.class);
        update("checks", "eve");
        Request.Produce ofOldSender = batch(MEMBERS, true, "bob", 1);
        assertThat(answer(leader(), new AdminRequest.Pause(0, false))).isInstanceOf(Reply.Done.class);

        assertThat(answer(follower(), ofOldSender)).isInstanceOf(Reply.Committed.class);
        List<Reply> play = produce(follower(), batch(PLAYS, true, "eve", 2));
        world.timeline.runFor(2 * Timeline.SECOND);
        assertThat(((Reply.Row) read(key("missed", "eve"), state.committed())).stale())
                .isTrue();
        feed(MEMBERS, true, "eve", 1);
        feed(BANS, true, "eve", 1);
        within(10, () -> !play.isEmpty());
        world.timeline.runFor(2 * Timeline.SECOND);

        assertThat(play.getFirst()).isInstanceOf(Reply.Committed.class);
        assertThat(has("missed", "eve"))
                .as("the play and the timer found the new row")
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eventsTimersAndUpdatesWaitForACopyThatHasFallenBehind(boolean afterOutage) {
        load();
        feed(PLAYS, true, "ann", 2);
        lagNanos.put(MEMBERS, 60 * Timeline.SECOND);
        if (afterOutage) {
            world.servers.forEach(Server::cutPower);
            world.servers.forEach(Server::start);
            world.timeline.runFor(10 * Timeline.SECOND);
        }
        world.timeline.runFor(2 * Timeline.SECOND);

        List<Reply> play = produce(follower(), batch(PLAYS, true, "eve", 2));
        assertThat(update("checks", "eve")).isInstanceOf(Reply.Saved.class);
        assertThat(update("notes", "eve")).isInstanceOf(Reply.Refused.class);
        assertThat(erase("notes", "ann")).isInstanceOf(Reply.Saved.class);
        world.timeline.runFor(5 * Timeline.SECOND);
        assertThat(play).isEmpty();
        assertThat(unfinishedTables()).contains("members", "missed").doesNotContain("scores");

        feed(MEMBERS, true, "eve", 1);
        lagNanos.clear();
        within(10, () -> !play.isEmpty());
        world.timeline.runFor(2 * Timeline.SECOND);
        assertThat(play.getFirst()).isInstanceOf(Reply.Committed.class);
        assertThat(update("notes", "eve")).isInstanceOf(Reply.Saved.class);
        assertThat(has("missed", "eve")).isFalse();
        assertThat(unfinishedTables()).isEmpty();
    }

    @Test
    void aLaggingCopyThatNoStageLooksUpHoldsNothingUpButIsNotWhole() {
        load();
        lagNanos.put(BANS, 60 * Timeline.SECOND);
        world.timeline.runFor(5 * Timeline.SECOND);

        feed(PLAYS, true, "ann", 2);
        assertThat(update("notes", "ann")).isInstanceOf(Reply.Saved.class);
        assertThat(unfinishedTables()).containsExactlyInAnyOrder("bans", "missed");
    }

    @Test
    void noUpdateThatLooksACopyUpIsSavedWhileEpochsStandStill() {
        hangWithASavedUpdate();
        world.timeline.runFor(3 * Timeline.SECOND);

        assertThat(update("notes", "eve")).isInstanceOf(Reply.Refused.class);
        assertThat(update("scores", "eve")).isInstanceOf(Reply.Saved.class);
    }

    private List<String> unfinishedTables() {
        return state.recent(1).getFirst().unfinishedTables().stream()
                .map(table -> state.job().catalog().tables().get(table).name())
                .toList();
    }

    @Test
    void aResumedFollowerWithoutRoomToCatchUpFiresItsTimersAndTakesDeletes() {
        load();
        useUpTheMemory();
        answer(leader(), new AdminRequest.Pause(0, true));
        answer(leader(), new AdminRequest.Pause(0, false));
        world.timeline.runFor(2 * Timeline.SECOND);
        assertThat(answer(follower(), batch(MEMBERS, true, "eve", 1))).isInstanceOf(Reply.Refused.class);

        assertThat(erase("notes", "ann")).isInstanceOf(Reply.Saved.class);
        assertThat(has("missed", "stranger")).isFalse();
        world.timeline.runFor(TIMER_SECONDS * Timeline.SECOND);
        assertThat(has("missed", "stranger")).isTrue();

        setPressure(0);
        assertThat(update("checks", "eve")).isInstanceOf(Reply.Saved.class);
        world.timeline.runFor(2 * Timeline.SECOND);
        assertThat(has("missed", "eve")).as("with room, timers wait again").isFalse();
    }

    @Test
    void aFullFollowerFiresNoTimerOnPartOfACopy() {
        load();
        feed(MEMBERS, false, "bob", 1);
        useUpTheMemory();
        world.timeline.runFor(TIMER_SECONDS * Timeline.SECOND);

        assertThat(has("missed", "stranger")).isFalse();
        assertThat(erase("notes", "ann")).isInstanceOf(Reply.Refused.class);
    }

    /** Sets a timer for the stranger first. */
    private void useUpTheMemory() {
        Ledger.Key key = key("checks", "stranger");
        var edit = new RowUpdate.Edit(0, false, Ledger.varint(2 * (state.committedMillis() + TIMER_SECONDS * 1000)));
        byte[] body = RowUpdate.CODEC.encode(new RowUpdate(key.table(), key.bytes(), false, List.of(edit)));
        assertThat(answer(
                        owner(partition(key)), new Request.Update(0, 0, 7, ++updates, Request.Update.CALLER_KEY, body)))
                .isInstanceOf(Reply.Saved.class);
        setPressure(1);
        setPressure(1.2);
    }

    private void setPressure(double pressure) {
        world.servers.forEach(server -> server.handicaps.memoryPressure = pressure);
        world.timeline.runFor(4 * Timeline.SECOND);
    }

    @Test
    void aPausedFollowerTakesNoRecordsOfAFeed() {
        load();
        feed(PLAYS, true, "ann", 2);
        answer(leader(), new AdminRequest.Pause(0, true));

        assertThat(answer(follower(), batch(PLAYS, true, "eve", 2))).isInstanceOf(Reply.Refused.class);
    }

    @Test
    void aFullFollowerTakesALoadThatShrinksItsCopyAndNoOtherRows() {
        load();
        world.servers.forEach(server -> server.handicaps.memoryPressure = 1);
        world.timeline.runFor(2 * Timeline.SECOND);
        assertThat(answer(follower(), batch(MEMBERS, true, "bob", 1))).isInstanceOf(Reply.Refused.class);

        var deleting = FeedPosition.loading(originOf(MEMBERS), Optional.empty()).with(FeedPosition.Relief.DELETING);
        assertThat(answer(follower(), batch(MEMBERS, deleting, new byte[0]))).isInstanceOf(Reply.Committed.class);
        byte[] delete = Packed.sized(new byte[] {3, 'a', 'n', 'n', 0});
        assertThat(answer(follower(), batch(MEMBERS, deleting, delete))).isInstanceOf(Reply.Committed.class);
        feed(MEMBERS, true, "eve", 1);
        world.timeline.runFor(2 * Timeline.SECOND);

        assertThat(has("members", "ann")).isFalse();
        assertThat(has("members", "eve")).isTrue();
        assertThat(answer(follower(), batch(MEMBERS, true, "bob", 1))).isInstanceOf(Reply.Refused.class);
    }

    @Test
    void aFieldThatACopyGainsChangesOnlyAfterItsLoad() {
        load();
        assertThat(answer(leader(), deploy(WITH_DAYS))).isInstanceOf(Reply.Done.class);
        var loading = FeedPosition.loading(
                originOf(BANS),
                FeedPosition.of(state.stream(streamOf(BANS)).state().bytes()));
        answer(follower(), batch(BANS, loading, new byte[0]));

        ban(3);
        assertThat(has("extended", "ann")).isFalse();
        ban(4);
        assertThat(has("extended", "ann")).isTrue();
    }

    @Test
    void aDroppedCopyReportsItsRowsAgainOnlyIfThatIsAccepted() {
        load();
        List<Duty> all = new ArrayList<>(state.job().catalog().duties());
        all.removeAll(Stream.of("accounts", "receipts", "targets")
                .map(own -> Duty.parse("writers:" + own))
                .toList());
        all.addAll(List.of(Duty.parse("writers:bans"), Duty.parse("writers:members")));
        var empty = Deployment.of(LedgerJob.version(EMPTY)).dropping(all);
        assertThat(answer(leader(), new AdminRequest.Deploy(0, empty))).isInstanceOf(Reply.Done.class);
        for (String copy : List.of("bans", "members"))
            assertThat(answer(leader(), new AdminRequest.DropTable(0, copy, false)))
                    .isInstanceOf(Reply.Done.class);

        assertThat(rollBack())
                .isInstanceOfSatisfying(
                        Reply.Refused.class,
                        refused -> assertThat(refused.message()).endsWith("roll back with --drop copy:bans"));
        assertThat(answer(leader(), deploy(WITH_DAYS))).isInstanceOf(Reply.Refused.class);
        assertThat(rollBack(Duty.parse("copy:bans"))).isInstanceOf(Reply.Done.class);
        assertThat(answer(leader(), deploy(WITH_DAYS))).isInstanceOf(Reply.Done.class);
    }

    private Reply rollBack(Duty... dropped) {
        return answer(leader(), new AdminRequest.RollBack(0, state.job().number(), List.of(dropped)));
    }

    private void ban(int days) {
        byte[] event = Packed.sized(new byte[] {3, 'a', 'n', 'n', 1, 0, (byte) (2 * days)});
        assertThat(answer(follower(), batch(BANS, true, event))).isInstanceOf(Reply.Committed.class);
    }

    private static AdminRequest.Deploy deploy(int version) {
        return new AdminRequest.Deploy(0, LedgerJob.deployment(LedgerJob.version(version)));
    }

    private void load() {
        feed(MEMBERS, true, "ann", 1);
        feed(BANS, true, "ann", 1);
        world.timeline.runFor(2 * Timeline.SECOND);
    }

    private void feed(String source, boolean whole, String key, int nextByte) {
        assertThat(answer(follower(), batch(source, whole, key, nextByte))).isInstanceOf(Reply.Committed.class);
    }

    /** @param nextByte 1 for a copy's row that exists, or twice a play's time */
    private Request.Produce batch(String source, boolean whole, String key, int nextByte) {
        var event = new ByteArrayOutputStream();
        event.writeBytes(Packed.sized(key.getBytes(StandardCharsets.UTF_8)));
        event.write(nextByte);
        return batch(source, whole, Packed.sized(event.toByteArray()));
    }

    private Request.Produce batch(String source, boolean whole, byte[] event) {
        var position = new FeedPosition(originOf(source), "", whole);
        return batch(
                source,
                source.equals(PLAYS)
                        ? position
                        : position.level(state.job().catalog().feeds()),
                event);
    }

    private FeedPosition.Origin originOf(String source) {
        return state.job().catalog().feeds().followed().stream()
                .filter(feed -> feed.source().equals(source))
                .map(feed -> new FeedPosition.Origin(7, 1, feed.since()))
                .findFirst()
                .orElseThrow();
    }

    private StreamId streamOf(String source) {
        return new StreamId(state.job().catalog().sourceIndex(source), Feed.STREAM);
    }

    private Request.Produce batch(String source, FeedPosition position, byte[] event) {
        StreamId stream = streamOf(source);
        long from = state.stream(stream).next();
        return new Request.Produce(
                0,
                0,
                stream.source(),
                stream.name(),
                from,
                from + 1,
                event.length == 0 ? 0 : 1,
                event,
                0,
                new StreamState(position.encode()));
    }

    /** Sets the first field to 1, which for a timer is long past. */
    private Reply update(String table, String name) {
        return update(table, name, false);
    }

    private Reply update(String table, String name, boolean deletes) {
        Ledger.Key key = key(table, name);
        return answer(owner(partition(key)), request(key, deletes));
    }

    private Reply erase(String table, String name) {
        Ledger.Key key = key(table, name);
        return answer(owner(partition(key)), request(key, true).erasing());
    }

    private Request.Update request(Ledger.Key key, boolean deletes) {
        var edit = new RowUpdate.Edit(0, false, Ledger.varint(2));
        byte[] body = RowUpdate.CODEC.encode(
                new RowUpdate(key.table(), key.bytes(), deletes, deletes ? List.of() : List.of(edit)));
        return new Request.Update(0, 0, 7, ++updates, Request.Update.CALLER_KEY, body);
    }

    private boolean has(String table, String name) {
        return ((Reply.Row) read(key(table, name), state.committed())).found();
    }

    private Ledger.Key key(String table, String name) {
        return new Ledger.Key(state.job().catalog().tableIndex(table), name);
    }
}
