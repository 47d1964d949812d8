package io.tidetable.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.wire.AdminRequest;
import org.junit.jupiter.api.Test;

class PausedStatusTest extends Script {
    @Test
    void theStatusNamesAPauseForAsLongAsItLasts() {
        start();

        answer(leader(), new AdminRequest.Pause(0, true));
        assertThat(status().problems()).anyMatch(line -> line.startsWith("note: the job is paused"));

        answer(leader(), new AdminRequest.Pause(0, false));
        assertThat(status().problems()).noneMatch(line -> line.startsWith("note: the job is paused"));
    }
}
