package io.tidetable.system.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Query;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Tidetable;
import io.tidetable.system.support.LedgerJob;
import io.tidetable.testkit.DevCluster;
import java.nio.file.Path;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class QueryLimitTest {
    @Test
    void tooManyScansAtOnceAreRefusedAndTheOthersAnswered(@TempDir Path folder) throws Exception {
        try (var dev = DevCluster.start(folder, LedgerJob.class);
                Tidetable client = dev.connect();
                var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            var batch = new EventBatch(client.source("payments"));
            for (int i = 0; i < 400_000; i++)
                batch.setString(0, "u" + i).setLong(1, i).endEvent();
            client.send("payments", 0, batch).join();
            Callable<String> first = () -> {
                try {
                    return client.session()
                            .query(Query.of("totals").orderBy("note").limit(1).fields("sum"))
                            .rows()
                            .getFirst()
                            .row()
                            .toString();
                } catch (RefusedException e) {
                    return e.reason().name();
                }
            };

            assertThat(threads.invokeAll(Collections.nCopies(64, first)))
                    .map(Future::resultNow)
                    .containsOnly("{\"sum\":0}", "BUSY");
            assertThat(first.call()).isEqualTo("{\"sum\":0}");
        }
    }
}
