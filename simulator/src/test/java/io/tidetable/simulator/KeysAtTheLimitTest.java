package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.simulator.job.Extra;
import io.tidetable.simulator.world.Incarnation;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Idempotency keys count against a node's memory, and it takes no more of them than it could load again. */
class KeysAtTheLimitTest extends SmallEpochs {
    private static final Duration LIFETIME = Duration.ofMinutes(2);
    private static final long LIMIT_BYTES = 400_000;
    private static final long SHARE_BYTES = LIMIT_BYTES / 20;
    private static final int MOST_KEYS = 10_000;

    private int keys;
    private long saved;

    KeysAtTheLimitTest() {
        super(Extra.NONE, LIFETIME);
    }

    @BeforeEach
    void limitMemory() {
        serve();
        answer(leader(), move(0));
        world.servers.forEach(server -> {
            server.handicaps.mostRowBytes = LIMIT_BYTES;
            server.handicaps.mostKeyBytes = SHARE_BYTES;
        });
    }

    @Test
    void newKeysWaitWhileRetriesAndEventsGoOnAndARestartLoadsAll() {
        addUntilRefused();

        assertThat(ofOwner().answerBytes()).isBetween(LIMIT_BYTES / 3, LIMIT_BYTES * 3 / 4);
        assertThat(add(0)).isInstanceOf(Reply.Saved.class);
        assertThat(answer(leader(), move(1))).isInstanceOf(Reply.Committed.class);
        restartAll();
        assertThat(add(0)).isInstanceOf(Reply.Saved.class);
        assertThat(countNow()).isEqualTo(saved + 2);
    }

    @Test
    void withoutAnyOtherInputTheKeysExpireAndNewOnesAreTaken() {
        addUntilRefused();

        world.timeline.runFor(2 * LIFETIME.toNanos());

        assertThat(add(keys++)).isInstanceOf(Reply.Saved.class);
    }

    @Test
    void aStandbyThatGetsNoLineageFreesItsAnswersToo() {
        assertThat(add(0)).isInstanceOf(Reply.Saved.class);
        world.timeline.runFor(2 * SECOND);
        assertThat(add(1)).isInstanceOf(Reply.Saved.class);

        // A node that lacks room for keys asks for epochs, which are empty here.
        world.servers.forEach(server -> {
            server.handicaps.mostKeyBytes = 0;
            server.handicaps.memoryPressure = 0.78;
        });
        world.timeline.runFor(2 * LIFETIME.toNanos());

        assertThat(world.servers)
                .allSatisfy(server -> assertThat(
                                Objects.requireNonNull(server.incarnation()).answerBytes())
                        .isZero());
    }

    @Test
    void aNodeThatIsFullOfRowsStillTakesKeysUpToTheirShare() {
        world.servers.forEach(server -> server.handicaps.memoryPressure = 0.85);

        addUntilRefused();

        assertThat(ofOwner().answerBytes()).isBetween(SHARE_BYTES, 2 * SHARE_BYTES);
    }

    private void addUntilRefused() {
        List<List<Reply>> replies = new ArrayList<>();
        while (keys < MOST_KEYS && replies.stream().flatMap(List::stream).allMatch(Reply.Saved.class::isInstance)) {
            for (int i = 0; i < 10; i++) replies.add(addOne(keys++));
            world.timeline.runFor(SECOND / 10);
        }
        world.timeline.runFor(2 * SECOND);
        saved = replies.stream()
                .flatMap(List::stream)
                .filter(Reply.Saved.class::isInstance)
                .count();
        assertThat(add(keys++)).isInstanceOfSatisfying(Reply.Refused.class, refused -> {
            assertThat(refused.reason()).isEqualTo(Refusal.BUSY);
            assertThat(refused.message()).contains("idempotency keys");
        });
    }

    private Reply add(int key) {
        return answer(owner(partition(ACCOUNT)), LateRetriesTest.update(key, 0));
    }

    private Incarnation ofOwner() {
        return Objects.requireNonNull(owner(partition(ACCOUNT)).incarnation());
    }
}
