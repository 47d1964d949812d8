package io.tidetable.wire.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.wire.jobs.JointErasure.Kept;
import io.tidetable.wire.jobs.JointErasure.Part;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class JointErasureTest {
    private static final Part BEGUN = new Part(0, 7);
    private static final Part WATCHED = Part.watched("seen");
    private static final Part FOLLOWED = Part.followed("seen", 1);
    private static final JobNames RELAY = new JobNames(1, true, List.of(), List.of("relayed"), List.of(), List.of());
    private static final Map<Long, JobNames> REACHED = Map.of(1L, RELAY, 2L, RELAY);

    @Test
    void aWatchedOutputKeepsTheErasureOpenButAwaitsNoJob() {
        assertThat(of(BEGUN, WATCHED).isOpen()).isTrue();
        assertThat(of(BEGUN, WATCHED).awaited()).isEmpty();
        assertThat(of(BEGUN, FOLLOWED).isOpen()).isFalse();
    }

    @Test
    void aLateCallerOpensNothingAgain() {
        JointErasure late = of(BEGUN, WATCHED, FOLLOWED, Part.awaited(1));
        JointErasure closed = of(BEGUN, FOLLOWED, new Part(1, 9));

        assertThat(closed.mergedWith(late).isOpen()).isFalse();
        assertThat(late.mergedWith(closed).isOpen()).isFalse();
    }

    @Test
    void theJobOfANewFeedStaysAwaitedWhateverALateCallerSays() {
        JointErasure late = of(BEGUN, WATCHED);
        JointErasure found = of(BEGUN, WATCHED, FOLLOWED, Part.awaited(1));

        assertThat(found.mergedWith(late).awaited()).containsExactly(1L);
        assertThat(late.mergedWith(found).awaited()).containsExactly(1L);
    }

    @Test
    void aFeedThatEndsUnseenMakesItsJobAndThatJobsFollowersAwaited() {
        JointErasure late = of(BEGUN);
        JointErasure after = of(BEGUN, WATCHED).afterFeeds(1, List.of("seen"), REACHED, 40);

        assertThat(after.mergedWith(late).awaited()).containsExactlyInAnyOrder(1L, 2L);
        assertThat(after.parts()).contains(Part.watched("relayed"));
    }

    @Test
    void aKnownFeedThatEndsCountsAsNewIfItComesBack() {
        assertThat(of(BEGUN, WATCHED, FOLLOWED).afterFeeds(1, List.of("seen"), REACHED, 40))
                .isEqualTo(of(BEGUN, WATCHED));
    }

    @Test
    void aLateCallerUndoesNoDecisionOnATable() {
        JointErasure late = of(BEGUN).withKept(List.of(Kept.undecided("heard"), Kept.undecided("other")));
        JointErasure decided = of(BEGUN).withKept(List.of(Kept.spared("heard")));

        assertThat(decided.mergedWith(late).undecidedTables()).containsExactly("other");
        assertThat(late.mergedWith(decided).undecidedTables()).containsExactly("other");
    }

    private static JointErasure of(Part... parts) {
        return new JointErasure(JointErasure.FIRST_NUMBER, List.of(parts), 1, List.of(), List.of());
    }
}
