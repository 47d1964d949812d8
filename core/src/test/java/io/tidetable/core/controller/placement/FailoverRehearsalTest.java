package io.tidetable.core.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.metadata.ClusterState;
import org.junit.jupiter.api.Test;

class FailoverRehearsalTest {
    /** A rehearsal whose records took no effect would warm nothing, and nobody would notice. */
    @Test
    void itsFailoversRunToTheirEnd() {
        ClusterState state = FailoverRehearsal.run();

        assertThat(state.layout().settled()).isTrue();
        assertThat(state.layout().owners()).hasSize(6);
        assertThat(state.withTemporaryReplicas()).isNotEmpty();
    }
}
