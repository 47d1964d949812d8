package io.tidetable.net.auth;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.wire.Request;
import org.junit.jupiter.api.Test;

class RightTest {
    private static Request batchUpTo(long offset) {
        return new Request.Produce(0, 0, 0, "old-*", 0, offset, 0, new byte[0]);
    }

    @Test
    void onlyAnAdminMayCloseStreams() {
        assertThat(Right.neededFor(batchUpTo(Request.Produce.CLOSED))).contains(Right.ADMIN);
        assertThat(Right.neededFor(batchUpTo(Request.Produce.CLOSED - 1))).contains(Right.INGEST);
    }
}
