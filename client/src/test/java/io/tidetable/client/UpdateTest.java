package io.tidetable.client;

import static io.tidetable.client.Futures.await;
import static org.assertj.core.api.Assertions.*;

import io.tidetable.wire.FieldType;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.Turn;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class UpdateTest {
    private final FakeCluster cluster = new FakeCluster();
    private final Update update = Update.of(FakeCluster.keyIn(0)).add("count", 1);

    @AfterEach
    void stop() throws IOException {
        cluster.close();
    }

    @Test
    void aLostReplyIsRetriedUnderTheSameIdentityAtTheNewOwner() throws Exception {
        var saved = cluster.connect().session().updateAsync(update);
        var first = cluster.next();
        cluster.epoch.set(50);
        cluster.move(2, 1);
        cluster.paused.add(0);
        var second = cluster.next();
        second.reply(id -> new Reply.Saved(id, 51, 7, 0));

        assertThat(await(saved)).isEqualTo(new Saved(51, 7));
        assertThat(second.node()).isEqualTo(2);
        assertThat(first.update().born()).isEqualTo(10);
        assertThat(second.update())
                .usingRecursiveComparison()
                .ignoringFields("id")
                .isEqualTo(first.update());
    }

    /** The old owner will never answer again, so under its ration they would leave one at a time until their deadlines. */
    @Test
    void updatesThatALongSilentOwnerHeldAllFollowTheirPartitionAtOnce() throws Exception {
        Session session = cluster.connect().session();
        List<CompletableFuture<Saved>> saved = new ArrayList<>();
        for (int i = 0; i < 100; i++) saved.add(session.updateAsync(update));
        for (int i = 1; i < saved.size(); i++) cluster.next();
        cluster.next().refuse(Refusal.UNAVAILABLE);
        cluster.next();
        cluster.paused.add(0);
        // Retries are free in an outage's first second.
        Thread.sleep(1100);

        cluster.script = got -> got.reply(id -> new Reply.Saved(id, 11, 7, 0));
        cluster.move(2, 1);

        assertThat(CompletableFuture.allOf(saved.toArray(CompletableFuture<?>[]::new)))
                .succeedsWithin(Duration.ofSeconds(20));
    }

    @Test
    void aFinalRefusalEndsTheRationOfTries() throws Exception {
        Session session = cluster.connect().session();
        var first = session.updateAsync(update);
        cluster.next().refuse(Refusal.BUSY);
        cluster.next().refuse(Refusal.FORBIDDEN);
        assertThatThrownBy(() -> await(first)).isInstanceOf(RefusedException.class);
        // Tries are free in an outage's first second.
        Thread.sleep(1100);

        cluster.script = got -> got.refuse(Refusal.FORBIDDEN);
        Session hurried = session.withTimeout(Duration.ofSeconds(10));
        List<CompletableFuture<Saved>> refused = new ArrayList<>();
        for (int i = 0; i < 100; i++) refused.add(hurried.updateAsync(update));

        for (var each : refused)
            assertThat(catchThrowableOfType(RefusedException.class, () -> await(each))
                            .reason())
                    .isEqualTo(Refusal.FORBIDDEN);
    }

    @Test
    void orderedUpdatesGoAtOnceAndThoseOutOfTurnGoAgainBehindTheOneThatWasRefused() throws Exception {
        Session session = cluster.connect().session();
        var order = new UpdateOrder();
        List<CompletableFuture<Saved>> saved = new ArrayList<>();
        for (int i = 0; i < 3; i++) saved.add(order.next(update.row(), place -> session.updateAsync(update.at(place))));
        var sent = List.of(cluster.next(), cluster.next(), cluster.next());
        long chain = sent.get(0).update().turn().chain();
        assertThat(sent)
                .extracting(got -> got.update().turn())
                .containsExactly(new Turn(chain, 1, false), new Turn(chain, 2, true), new Turn(chain, 3, true));

        sent.get(2).reply(Reply.OutOfTurn::new);
        sent.get(1).reply(Reply.OutOfTurn::new);
        sent.get(0).refuse(Refusal.BUSY);
        var retried = cluster.next();
        assertThat(retried.update().turn()).isEqualTo(new Turn(chain, 1, false));
        retried.refuse(Refusal.FORBIDDEN);

        var again = List.of(cluster.next(), cluster.next());
        assertThat(again)
                .extracting(got -> got.update().turn())
                .containsExactly(new Turn(chain, 2, false), new Turn(chain, 3, true));
        for (var got : again)
            got.reply(id -> new Reply.Saved(id, 11, got.update().turn().number(), 0));
        assertThatThrownBy(() -> await(saved.get(0))).isInstanceOf(RefusedException.class);
        assertThat(await(saved.get(2))).isEqualTo(new Saved(11, 3));
    }

    @Test
    void aRefusalAfterABrokenConnectionIsUnknownAndStaysSoWhenSentAgain() throws Exception {
        Session session = cluster.connect().session();
        var saved = session.updateAsync(update);
        var first = cluster.next();
        first.hangUp();
        cluster.next().refuse(Refusal.FORBIDDEN);
        var unknown = catchThrowableOfType(OutcomeUnknownException.class, () -> await(saved));

        var again = session.updateAsync(unknown.retry().orElseThrow());
        var resent = cluster.next();
        resent.refuse(Refusal.FORBIDDEN);
        assertThat(resent.update())
                .usingRecursiveComparison()
                .ignoringFields("id")
                .isEqualTo(first.update());
        assertThatThrownBy(() -> await(again)).isInstanceOf(OutcomeUnknownException.class);
    }

    @Test
    void aRefusalAfterAnUnknownReplyIsUnknown() throws Exception {
        var saved = cluster.connect().session().updateAsync(update);
        cluster.next().reply(id -> new Reply.Unknown(id, "deposed"));
        cluster.next().refuse(Refusal.INVALID);
        assertThatThrownBy(() -> await(saved)).isInstanceOf(OutcomeUnknownException.class);
    }

    @Test
    void refusalsAloneStayARefusal() throws Exception {
        var saved = cluster.connect().session().updateAsync(update);
        cluster.next().refuse(Refusal.BUSY);
        cluster.next().refuse(Refusal.NOT_OWNER);
        cluster.next().refuse(Refusal.ID_REUSED);
        assertThatExceptionOfType(RefusedException.class)
                .isThrownBy(() -> await(saved))
                .matches(e -> e.reason() == Refusal.ID_REUSED);
    }

    @Test
    void silenceUntilTheDeadlineIsUnknown() throws Exception {
        var saved =
                cluster.connect().session().withTimeout(Duration.ofSeconds(1)).updateAsync(update);
        cluster.next();
        assertThatThrownBy(() -> await(saved)).isInstanceOf(OutcomeUnknownException.class);
    }

    @Test
    void anOwnerThatNeverAnsweredTheHelloCannotHaveTheUpdate() {
        cluster.paused.add(0);
        Session session = cluster.connect().session().withTimeout(Duration.ofMillis(300));
        assertThatThrownBy(() -> session.update(update)).isInstanceOf(RefusedException.class);
    }

    @Test
    void anIdleClientLearnsTheEpochBeforeItMakesAnId() throws Exception {
        cluster.intervalMillis = 1;
        Tidetable client = cluster.connect();
        cluster.epoch.set(9000);
        Thread.sleep(20); // twenty intervals without news
        var unused = client.session().updateAsync(update);
        assertThat(cluster.next().update().born()).isEqualTo(9000);
    }

    @Test
    void aCallersKeyGivesOneIdAndBodyWhateverTheOrderOfEdits() throws Exception {
        Session session = cluster.connect().session();
        Update empty = Update.of(FakeCluster.keyIn(0)).withKey("once");
        List<Request.Update> sent = new ArrayList<>();
        for (Update each : List.of(
                empty.set("banned", true).add("count", 2),
                empty.addText("count", "2").setText("banned", "true"),
                Update.of(FakeCluster.keyIn(1)).withKey("once").delete())) {
            var unused = session.updateAsync(each);
            sent.add(cluster.next().update());
        }
        assertThat(sent.get(1)).usingRecursiveComparison().ignoringFields("id").isEqualTo(sent.get(0));
        assertThat(sent.get(0).born()).isEqualTo(Request.Update.CALLER_KEY);
        assertThat(sent.get(2).requestLow()).isNotEqualTo(sent.get(0).requestLow());
    }

    @Test
    void badUpdatesAreRefusedWithTheirCauseAndNeverSent() {
        Session session = cluster.connect().session();
        Map.of(
                        update.set("count", 2), "'count' is named twice",
                        update.set("colour", 2), "unknown field 'colour'",
                        update.set("banned", "yes"), "takes true or false",
                        update.set("name", "far too long"), "at most 8 bytes",
                        update.addText("name", "1"), "is not a number",
                        update.delete(), "either deletes",
                        Update.of("nowhere", "k").delete(), "unknown table 'nowhere'")
                .forEach((bad, cause) -> assertThatThrownBy(() -> session.update(bad))
                        .isInstanceOf(RefusedException.class)
                        .hasMessageContaining(cause));
    }

    @Test
    void aFieldDeployedSinceTheLastMapIsFound() throws Exception {
        Session session = cluster.connect().session();
        cluster.catalog = FakeCluster.catalog(2, List.of(FakeCluster.field("fresh", FieldType.INTEGER, 0)));
        cluster.script = got -> got.reply(id -> new Reply.Saved(id, 11, 1, 0));
        assertThat(session.update(Update.of("t", "k").set("fresh", 1)).stamp()).isEqualTo(11);
    }

    @Test
    void closingLeavesASentUpdateUnknownAndRefusesLaterOnes() throws Exception {
        Tidetable client = cluster.connect();
        var saved = client.session().updateAsync(update);
        cluster.next();
        client.close();
        assertThatThrownBy(() -> await(saved)).isInstanceOf(OutcomeUnknownException.class);
        assertThatThrownBy(() -> client.session().update(update)).isInstanceOf(RefusedException.class);
    }

    @Test
    void wrongCredentialsAreRefused() {
        cluster.secret = "right";
        assertThatExceptionOfType(RefusedException.class)
                .isThrownBy(() -> Tidetable.connect(cluster.options().withCredentials("me", "wrong")))
                .matches(e -> e.reason() == Refusal.UNAUTHENTICATED);
    }
}
