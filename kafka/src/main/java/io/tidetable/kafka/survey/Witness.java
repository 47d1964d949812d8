package io.tidetable.kafka.survey;

import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** One broker, which is asked in the background, and connected to again after a failure. One thread calls this. */
final class Witness implements AutoCloseable {
    private final Map<String, Object> settings;
    private final String address;

    /** Belongs to the question that is under way. */
    private @Nullable PinnedAdmin admin;

    private CompletableFuture<? extends Optional<?>> last = CompletableFuture.completedFuture(Optional.of(true));

    Witness(Map<String, Object> settings, String address) {
        this.settings = settings;
        this.address = address;
    }

    /** Whether the last question has failed, or is still open. */
    boolean isSilent() {
        return !last.isDone() || last.join().isEmpty();
    }

    /** The answer is empty if the broker fails to give one, or still owes the last one. */
    <T> CompletableFuture<Optional<T>> ask(OptionalInt brokerId, PinnedAdmin.Question<T> question) {
        if (!last.isDone()) return CompletableFuture.completedFuture(Optional.empty());
        var answer = CompletableFuture.supplyAsync(() -> answer(brokerId, question), Thread::startVirtualThread);
        last = answer;
        return answer;
    }

    private <T> Optional<T> answer(OptionalInt brokerId, PinnedAdmin.Question<T> question) {
        try {
            if (admin != null && !admin.brokerId().equals(brokerId)) disconnect();
            if (admin == null) admin = new PinnedAdmin(settings, address, brokerId);
            return Optional.of(admin.ask(question));
        } catch (ExecutionException | InterruptedException | RuntimeException e) {
            disconnect();
            return Optional.empty();
        }
    }

    private void disconnect() {
        if (admin != null) admin.close();
        admin = null;
    }

    @Override
    public void close() {
        var _ = last.thenRunAsync(this::disconnect, Thread::startVirtualThread);
    }
}
