package io.tidetable.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The client's own timeout is an hour here, so a step that goes by it never ends. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class QueryDeadlineTest {
    /** Its highest bit stands for table 1. */
    private static final long CURSOR_AT_EPOCH_10 = 1L << 52 | 10L << 38 | 1 << 4;

    @AutoClose
    private final FakeCluster cluster = new FakeCluster();

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void everyKindOfQueryEndsByItsSessionsTimeout(boolean findsAnEpoch) {
        cluster.script = got -> {
            if (findsAnEpoch && got.request() instanceof Request.GetEpoch) got.reply(id -> new Reply.AtEpoch(id, 10));
        };
        try (Tidetable client = Tidetable.connect(cluster.options().withTimeout(Duration.ofHours(1)))) {
            Session session = client.session().withTimeout(Duration.ofMillis(300));
            Query all = Query.of("t");

            for (Query query : List.of(
                    all,
                    all.after(CURSOR_AT_EPOCH_10),
                    all.orderBy("count"),
                    all.orderBy("count").sync()))
                assertThatThrownBy(() -> session.query(query))
                        .isInstanceOfSatisfying(
                                RefusedException.class,
                                e -> assertThat(e.reason()).isEqualTo(Refusal.UNAVAILABLE));
        }
    }
}
