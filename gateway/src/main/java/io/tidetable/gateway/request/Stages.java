package io.tidetable.gateway.request;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;

/** Chains the steps of a read, most of which find what they wait for long done. */
public final class Stages {
    private Stages() {}

    /** As {@code thenCompose}, but after a step that has succeeded it makes no further future, and may throw. */
    public static <T, U> CompletableFuture<U> then(CompletableFuture<T> step, Function<T, CompletableFuture<U>> next) {
        return step.state() == Future.State.SUCCESS ? next.apply(step.resultNow()) : step.thenCompose(next);
    }
}
