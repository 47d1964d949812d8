package io.tidetable.kafka.common;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.AuthorizationException;

/**
 * Asks brokers and registries about a deploy, all at once. Only their answer refuses a deploy. Their silence does not, as it may be
 * an outage that the job will outlast.
 */
public final class Objections implements AutoCloseable {
    /** For one answer, so that silent brokers hold a deploy up for no longer. */
    public static final Duration SILENCE = Duration.ofSeconds(3);

    /** A broker hears of a topic a moment after its creation has been acknowledged. */
    public static final Duration NEWS_DELAY = Duration.ofSeconds(1);

    /** For all questions together, and inside the time for which the controller waits for a job to define itself. */
    private static final Duration PATIENCE = Duration.ofSeconds(7);

    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final List<CompletableFuture<Optional<String>>> answers = new ArrayList<>();

    /**
     * Starts a question. If it fails, that is an objection only where credentials or rights were refused.
     *
     * @param about the source or the sink
     * @param explain puts a failure into words that have no secret
     */
    public void ask(Object about, Function<Throwable, String> explain, Callable<Optional<String>> question) {
        answers.add(CompletableFuture.supplyAsync(
                        () -> answer(question, explain).map(why -> about + ": " + why), threads)
                .completeOnTimeout(Optional.empty(), PATIENCE.toMillis(), TimeUnit.MILLISECONDS));
    }

    private static Optional<String> answer(Callable<Optional<String>> question, Function<Throwable, String> explain) {
        try {
            return question.call();
        } catch (Exception e) {
            Throwable cause = e instanceof ExecutionException ? e.getCause() : e;
            boolean refused = cause instanceof AuthenticationException || cause instanceof AuthorizationException;
            return refused ? Optional.of(explain.apply(e)) : Optional.empty();
        }
    }

    /** @throws IllegalArgumentException with the first objection */
    public void requireNone() {
        for (var answer : answers)
            if (answer.join().isPresent())
                throw new IllegalArgumentException(answer.join().get());
    }

    @Override
    public void close() {
        var _ = threads.shutdownNow();
    }
}
