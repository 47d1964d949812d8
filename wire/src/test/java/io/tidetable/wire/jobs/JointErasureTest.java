package io.tidetable.wire.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.wire.jobs.JointErasure.Part;
import java.util.List;
import org.junit.jupiter.api.Test;

class JointErasureTest {
    private static final Part BEGUN = new Part(0, 7);
    private static final Part WATCHED = Part.watched("seen");
    private static final Part FOLLOWED = Part.followed("seen", 1);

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

    private static JointErasure of(Part... parts) {
        return new JointErasure(JointErasure.FIRST_NUMBER, List.of(parts), 1);
    }
}
