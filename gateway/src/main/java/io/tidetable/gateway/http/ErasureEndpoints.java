package io.tidetable.gateway.http;

import io.tidetable.client.Erasure;
import io.tidetable.client.Tidetable;
import io.tidetable.client.json.JsonText;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Begins erasures, and says how far they have got. The client's calls block, so each has a virtual thread. */
final class ErasureEndpoints {
    private ErasureEndpoints() {}

    static CompletableFuture<Response> begin(Tidetable client, Exchange request) {
        byte[] body = request.takeBody();
        return CompletableFuture.supplyAsync(
                () -> {
                    Erasure erasure = client.erase(KeysJson.rows(body));
                    return Response.json(202, out -> {
                        out.name("erasure").number(erasure.number());
                        out.name("rows").number(erasure.rows());
                        out.name("dead_letters").number(erasure.deadLetters());
                        write(erasure.keptIn(), out.name("kept_in"));
                        write(erasure.keptLetters(), out.name("kept_letters"));
                        write(erasure.waitsFor(), out.name("waits_for"));
                    });
                },
                Thread::startVirtualThread);
    }

    static CompletableFuture<Response> resume(Tidetable client, Exchange request, long number) {
        byte[] body = request.takeBody();
        return CompletableFuture.runAsync(
                        () -> client.resumeErasure(number, KeysJson.rows(body)), Thread::startVirtualThread)
                .thenCompose(_ -> progress(client, number));
    }

    static CompletableFuture<Response> spare(Tidetable client, long number, String table) {
        return CompletableFuture.runAsync(() -> client.spareInErasure(number, table), Thread::startVirtualThread)
                .thenCompose(_ -> progress(client, number));
    }

    static CompletableFuture<Response> progress(Tidetable client, long number) {
        return CompletableFuture.supplyAsync(
                () -> {
                    Erasure.Progress progress = client.erasure(number);
                    return Response.json(200, out -> {
                        out.name("erasure").number(number);
                        out.name("gone").raw(Boolean.toString(progress.gone()));
                        out.name("partitions_left").number(progress.partitions());
                        write(progress.nodes(), out.name("nodes_left"));
                        write(progress.waitsFor(), out.name("waits_for"));
                        out.name("needs_keys").raw(Boolean.toString(progress.needsKeys()));
                        write(progress.undecided(), out.name("undecided"));
                    });
                },
                Thread::startVirtualThread);
    }

    private static void write(List<String> names, JsonText out) {
        out.raw("[");
        for (int i = 0; i < names.size(); i++) out.raw(i == 0 ? "" : ",").string(names.get(i));
        out.raw("]");
    }
}
