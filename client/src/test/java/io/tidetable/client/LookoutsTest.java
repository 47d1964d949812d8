package io.tidetable.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.wire.Request;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Whatever waits at a node leaves it when a lookout says that the node is fenced. No node answers a request for the map here. */
class LookoutsTest extends ProducerFixture {
    private static final int FENCED = 2;

    @Test
    void anUpdateMoves() throws Exception {
        cluster.move(FENCED, 1);
        var unused =
                connect().session().updateAsync(Update.of(FakeCluster.keyIn(0)).add("count", 1));
        assertThat(cluster.next().node()).isEqualTo(FENCED);

        cluster.fenceLastNode();

        assertThat(cluster.next().node()).isZero();
    }

    @Test
    void anIdleProducerMoves() throws Exception {
        Tidetable client = connect();
        Map<Integer, String> streams = new HashMap<>();
        for (int i = 0; i < 3; i++) {
            var unused = client.producer(ProducerOptions.of("events").withStream("s" + i, 0));
            var report = cluster.nextProgressReport();
            streams.put(report.node(), ((Request.ProgressReport) report.request()).stream());
        }
        assertThat(streams).containsKey(FENCED);

        cluster.fenceLastNode();

        var next = cluster.nextProgressReport();
        while (!((Request.ProgressReport) next.request()).stream().equals(streams.get(FENCED)))
            next = cluster.nextProgressReport();
        assertThat(next.node()).isNotEqualTo(FENCED);
        assertThat(client.map().nodes())
                .as("it did not just give up a silent connection")
                .hasSize(2);
    }

    @Test
    void aSingleBatchMoves() throws Exception {
        cluster.intervalMillis = 60_000;
        String stream = IntStream.range(0, 3)
                .mapToObj(i -> "s" + i)
                .filter(name -> Math.floorMod(name.hashCode(), 3) == FENCED)
                .findFirst()
                .orElseThrow();
        Tidetable client = connect();
        var unused = client.send(stream, 0, batch(new EventBatch(client.source("events"))));
        assertThat(cluster.next().node()).isEqualTo(FENCED);

        cluster.fenceLastNode();

        assertThat(cluster.next().node()).isNotEqualTo(FENCED);
    }

    private Tidetable connect() {
        Tidetable client = cluster.connect();
        cluster.answersMaps = false;
        return client;
    }
}
