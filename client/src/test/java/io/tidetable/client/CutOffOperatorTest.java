package io.tidetable.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.Status;
import io.tidetable.wire.codec.Codec;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The operator names the one node that still answers, and its map names the others. */
class CutOffOperatorTest {
    @Test
    @Timeout(120)
    void aRetirementStaysWithTheNodeThatAnswers() throws Exception {
        Status empty = Codec.of(Status.class).read(Unpooled.buffer().writeZero(4096));
        List<Integer> asked = new CopyOnWriteArrayList<>();
        try (var cluster = new FakeCluster();
                Operator operator = Operator.of(
                        ClientOptions.of(cluster.options().addresses().subList(0, 1)))) {
            cluster.cutOff.add(0);
            cluster.paused.addAll(List.of(1, 2));
            cluster.epochsPerMap = 1;
            long firstEpoch = cluster.epoch.get();
            cluster.script = got -> {
                asked.add(got.node());
                got.reply(id -> got.request() instanceof Request.GetStatus
                        ? new Reply.StatusReport(id, empty)
                        : new Reply.Done(id));
            };
            // As for the status of a named job, this fetches the map of main, again and again.
            var unused = operator.status("abuse");
            while (cluster.epoch.get() < firstEpoch + 2) Thread.sleep(10);

            operator.admin().retire("n1");
        }
        assertThat(asked).isNotEmpty().containsOnly(0);
    }
}
