package io.tidetable.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class UpdateRoomTest {
    private final UpdateRoom room = new UpdateRoom();

    @Test
    void inputUnderWayAndLoadsTakeNoneOfItAndDeletesGiveItBack() {
        room.follow(1.0, 10, false);
        room.follow(1.3, 11, false);
        room.follow(1.6, 12, false);
        room.follow(2.0, 13, true);
        room.follow(2.2, 13, false);
        room.follow(2.29, 14, false);
        assertThat(room.exhausted()).isFalse();

        room.follow(2.31, 15, false);
        assertThat(room.exhausted()).isTrue();
        room.follow(2.25, 16, false);
        assertThat(room.exhausted()).isFalse();
    }
}
