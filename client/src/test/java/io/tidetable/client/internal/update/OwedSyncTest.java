package io.tidetable.client.internal.update;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.RowKey;
import io.tidetable.wire.jobs.JobDirectory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class OwedSyncTest {
    private static final long CLUSTER = 77;
    private static final RowKey UPDATED = RowKey.of("t", "updated");

    private final JobPositions session = new JobPositions();

    @Test
    void aTokenCarriesTheDebtOfEveryOtherJobUntilThatJobHasSynced() {
        session.in(1).onRead(5);
        session.in(2).onRead(5);
        session.onSyncedIn(1);
        JobPositions continued = continued(session);
        assertThat(owing(continued)).containsExactly(0L, 2L, 3L);

        for (long job : List.of(0L, 3L))
            continued
                    .in(job)
                    .owedSync()
                    .settleBy(() -> CompletableFuture.completedFuture(9L))
                    .join();

        assertThat(owing(continued(continued))).containsExactly(2L);
    }

    @Test
    void aSyncMakesTheTokenNoLongerAndNoOtherRowWait() {
        session.in(0).merge(Token.ofUpdate(UPDATED, 9));
        assertThat(owing(continued(session))).isEmpty();

        session.onSyncedIn(0);

        assertThat(session.token(CLUSTER, JobDirectory.EMPTY)).hasSize(84);
        JobPositions continued = continued(session);
        assertThat(owing(continued)).containsExactly(1L, 2L, 3L);
        assertThat(continued.in(0).need(UPDATED, false).epoch()).isEqualTo(9);
        assertThat(continued.in(0).need(RowKey.of("t", "other"), false).epoch()).isZero();
    }

    @Test
    void readsShareASyncOnlyIfThatBeganAfterTheirDebt() {
        var owed = new OwedSync();
        var first = new CompletableFuture<Long>();
        owed.incur();
        var unused = owed.settleTogether(() -> first);
        CompletableFuture<Void> joined = owed.settleTogether(CompletableFuture::new);
        owed.incur();
        CompletableFuture<Void> later = owed.settleTogether(CompletableFuture::new);

        first.complete(1L);

        assertThat(joined).isDone();
        assertThat(later).isNotDone();
        assertThat(owed.isOwed()).isTrue();
    }

    private static JobPositions continued(JobPositions from) {
        var next = new JobPositions();
        next.merge(from.token(CLUSTER, JobDirectory.EMPTY), CLUSTER, JobDirectory.EMPTY);
        return next;
    }

    private static LongStream owing(JobPositions positions) {
        return LongStream.range(0, 4).filter(job -> positions.in(job).owedSync().isOwed());
    }
}
