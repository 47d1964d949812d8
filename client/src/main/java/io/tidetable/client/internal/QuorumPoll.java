package io.tidetable.client.internal;

import io.tidetable.client.HomeNode;
import io.tidetable.wire.Reply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Looks for a node that has a quorum. Only such a node gives a current map, which the client then takes too. */
final class QuorumPoll {
    private static final int MOST_NODES = 16;
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private QuorumPoll() {}

    static CompletableFuture<Boolean> start(Dispatcher dispatcher) {
        List<String> others = new ArrayList<>(dispatcher.view().members());
        HomeNode home = dispatcher.options().home();
        if (home != null) others.remove(home.address());
        Collections.shuffle(others);
        var found = new CompletableFuture<Boolean>();
        var unused = CompletableFuture.allOf(others.stream()
                        .limit(MOST_NODES)
                        .map(node -> dispatcher
                                .submit(MapCall.any(dispatcher).onceTo(node), PATIENCE, false)
                                .thenAccept(map -> {
                                    if (map instanceof Reply.ClusterMap known && !known.cutOff()) found.complete(true);
                                }))
                        .toArray(CompletableFuture<?>[]::new))
                .whenComplete((done, failure) -> found.complete(false));
        return found;
    }
}
