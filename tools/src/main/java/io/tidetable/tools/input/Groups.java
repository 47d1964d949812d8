package io.tidetable.tools.input;

import io.tidetable.client.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Bounds how many calls to a cluster are under way. */
public final class Groups {

    private Groups() {}

    /** Makes a call for each item, with a bounded number under way, and waits for all. */
    public static <T> void inGroups(List<T> items, int atOnce, Function<T, CompletableFuture<?>> call) {
        for (int from = 0; from < items.size(); from += atOnce)
            items.subList(from, Math.min(from + atOnce, items.size())).stream()
                    .map(call)
                    .toList()
                    .forEach(Futures::await);
    }
}
