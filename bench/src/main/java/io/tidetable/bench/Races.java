package io.tidetable.bench;

import io.tidetable.bench.load.Side;
import io.tidetable.bench.measure.Latency;
import io.tidetable.client.ClientOptions;
import io.tidetable.client.Futures;
import io.tidetable.client.Session;
import io.tidetable.client.Tidetable;
import io.tidetable.client.UnmetConditionException;
import io.tidetable.client.Update;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Conditional updates, in pairs: two moderators ban a viewer at once, each only if it is not banned yet. Just one must win. */
public final class Races implements Script {
    private final ClientOptions options;
    private final double perSecond;
    private final String prefix = "raced-" + System.currentTimeMillis() + "-";
    private final Histogram micros = new ConcurrentHistogram(2);
    private final LongAdder failed = new LongAdder();
    private final LongAdder wrong = new LongAdder();

    public Races(ClientOptions options, double perSecond) {
        this.options = options;
        this.perSecond = perSecond;
    }

    @Override
    public void play(Stage stage) throws InterruptedException {
        double first = stage.second();
        int races = (int) ((stage.seconds() - first) * perSecond / 2);
        CountDownLatch unsettled = new CountDownLatch(races);
        try (Tidetable one = Tidetable.connect(options);
                Tidetable other = Tidetable.connect(options)) {
            Session ann = one.session();
            Session bob = other.session();
            for (int race = 0; race < races; race++) {
                double due = first + 2 * race / perSecond;
                stage.sleepUntil(due);
                var _ = ban(stage, ann, race, due)
                        .thenAcceptBoth(ban(stage, bob, race, due), (annWon, bobWon) -> {
                            if (annWon.equals(bobWon)) wrong.increment();
                        })
                        .whenComplete((_, failure) -> {
                            if (failure != null) failed.increment();
                            unsettled.countDown();
                        });
            }
            unsettled.await();
        }
        Latency latency = Latency.of(micros);
        stage.note(String.format(
                Locale.ROOT,
                "conditional updates: %,.0f verdicts a second, p50 %.0f ms, p99 %.0f ms, p99.9 %.0f ms; %,d races lacked a verdict",
                (double) latency.count() / stage.seconds(),
                latency.p50Ms(),
                latency.p99Ms(),
                latency.p999Ms(),
                failed.sum()));
        if (wrong.sum() > 0) throw new IllegalStateException(wrong.sum() + " races had two winners or none");
    }

    /** Whether it won. */
    private CompletableFuture<Boolean> ban(Stage stage, Session session, int race, double due) {
        Side side = Side.VIEWERS;
        Update update = Update.of(side.table(), prefix + race)
                .onlyIf(side.flag(), false)
                .set(side.flag(), true);
        return session.updateAsync(update).handle((_, failure) -> {
            if (failure != null && !(Futures.cause(failure) instanceof UnmetConditionException))
                throw new IllegalStateException(failure);
            if (due >= 0) micros.recordValue(Math.max(0, Math.round((stage.second() - due) * 1e6)));
            return failure == null;
        });
    }
}
