package io.tidetable.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Status;
import io.tidetable.wire.codec.Codec;
import org.junit.jupiter.api.Test;

class HandoverTest {
    @Test
    void theLimitIsBlamedWhileThereIsAController() {
        assertThat(Handover.obstacle(reportNaming("n2")))
                .contains("handover-limit")
                .doesNotContain("controller");
        assertThat(Handover.obstacle(reportNaming(""))).isEqualTo("there is no controller");
    }

    /** The part of a status up to its controller. */
    record Head(String cluster, boolean healthy, boolean serving, String controller) {}

    /** The rest of it is zeros and empty lists. */
    private static Reply reportNaming(String controller) {
        ByteBuf bytes = Unpooled.buffer();
        Codec.of(Head.class).write(bytes, new Head("1", true, true, controller));
        return new Reply.StatusReport(0, Codec.of(Status.class).read(bytes.writeZero(4096)));
    }
}
