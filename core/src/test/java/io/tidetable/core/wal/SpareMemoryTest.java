package io.tidetable.core.wal;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SpareMemoryTest {
    private final SpareMemory room = new SpareMemory();

    @Test
    void inputUnderWayAndLoadsTakeNoneOfItAndDeletesGiveItBack() {
        room.follow(1.0, false, 10, false);
        room.follow(1.3, false, 11, false);
        room.follow(1.6, false, 12, false);
        room.follow(2.0, false, 13, true);
        room.follow(2.2, false, 13, false);
        room.follow(2.29, false, 14, false);
        assertThat(room.takesUpdates()).isTrue();

        room.follow(2.31, false, 15, false);
        assertThat(room.takesUpdates()).isFalse();
        room.follow(2.25, false, 16, false);
        assertThat(room.takesUpdates()).isTrue();
    }

    @Test
    void slowStreamsHaveABoundedPartOfTheirOwnAndLeaveUpdatesTheirs() {
        room.follow(1.0, true, 10, false);
        room.follow(1.0, true, 12, false);
        room.follow(1.04, true, 13, false);
        assertThat(room.takesSlowStreams()).isTrue();
        room.follow(1.06, true, 14, false);
        assertThat(room.takesSlowStreams()).isFalse();

        room.follow(1.2, true, 16, false);
        room.follow(1.29, true, 17, false);
        assertThat(room.takesUpdates()).isTrue();
        room.follow(1.31, true, 18, false);
        assertThat(room.takesUpdates()).isFalse();
    }
}
