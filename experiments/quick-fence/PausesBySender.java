package io.tidetable.system.kafka;

import io.tidetable.client.ReadResult;
import io.tidetable.system.support.LedgerJob;
import io.tidetable.system.support.TeamJob;
import io.tidetable.wire.Deployment;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.jobs.JobResources;
import io.tidetable.client.ClusterFile;
import io.tidetable.client.Credentials;
import io.tidetable.node.security.SecretsFolder;
import io.tidetable.tools.cluster.ClusterFolder;
import io.tidetable.tools.cluster.LocalCluster;
import io.tidetable.client.*;
import io.tidetable.tools.cluster.*;
import java.net.URI;
import java.net.http.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.stream.*;
import org.junit.jupiter.api.Test;

/** Pauses nodes other than the controller under one kind of sender, and prints what clients saw. */
class PausesBySender extends KafkaFixture {
    private final AtomicLong sent = new AtomicLong();
    private final AtomicLong reads = new AtomicLong(), stale = new AtomicLong();
    private final List<Long> updateMillis = Collections.synchronizedList(new ArrayList<>());
    private volatile boolean going;

    @Test
    void pauses() throws Exception {
        for (String mode : System.getProperty("senders").split(",")) measure(mode);
    }

    private void measure(String mode) throws Exception {
        String table = mode.equals("named") ? "sums" : "videos", field = mode.equals("named") ? "sum" : "strikes";
        if (mode.equals("kafka")) {
            broker.createTopic(topic, 10);
            deploy();
        } else stopReading();
        if (mode.equals("named")) {
            byte[] team = Files.readAllBytes(LedgerJob.writeJar(TeamJob.class, folder.resolve("team.jar")));
            client.jobs().deploy("team", Deployment.of(new JobSpec(team, List.of())), JobResources.DEFAULTS.withPartitions(32));
        }
        going = true;
        sent.set(0);
        var dice = new Random(Long.getLong("seed", 1));
        List<LocalNode> nodes = cluster.nodes();
        var timer = Executors.newScheduledThreadPool(4);
        var session = client.session();
        var number = new AtomicLong();
        timer.scheduleAtFixedRate(() -> {
            long start = System.nanoTime();
            client.session().updateAsync(Update.of(table, "k" + number.incrementAndGet() % 500).add(field, 1))
                    .whenComplete((_, _) -> updateMillis.add((System.nanoTime() - start) / 1_000_000));
            session.getAsync(RowKey.of(table, "r" + number.get())).whenComplete((read, _) -> {
                reads.incrementAndGet();
                if (read == null || read.stale()) stale.incrementAndGet();
            });
        }, 0, 20, TimeUnit.MILLISECONDS);
        if (mode.equals("kafka"))
            timer.scheduleAtFixedRate(() -> {
                long next = sent.incrementAndGet();
                for (int partition = 0; partition < 10; partition++) producer.send(event(partition, next));
            }, 0, 50, TimeUnit.MILLISECONDS);
        Thread poster = Thread.ofPlatform().start(() -> { if (mode.equals("http")) post(); });
        Thread.sleep(12_000);
        String controller = (mode.equals("named") ? client.job("team") : client).status().join().controller();
        List<LocalNode> victims = nodes.subList(0, 4).stream().filter(node -> !node.id().equals(controller)).toList();
        pause(victims.getFirst(), 1500);
        Thread.sleep(6000);
        reads.set(0); stale.set(0); updateMillis.clear();
        long before = fences();
        for (int turn = 0; turn < 12; turn++) {
            int millis = 200 + dice.nextInt(700);
            pause(victims.get(turn % victims.size()), millis);
            Thread.sleep(2000 - millis);
        }
        going = false;
        timer.shutdown();
        poster.join();
        Thread.sleep(1500);
        List<Long> sorted = updateMillis.stream().sorted().toList();
        System.out.printf("RESULT %s: %d fences, %.1f%% stale, update p50 %d p95 %d p99 %d ms%n", mode, fences() - before,
                100.0 * stale.get() / reads.get(), sorted.get(sorted.size() / 2), sorted.get(sorted.size() * 95 / 100), sorted.get(sorted.size() * 99 / 100));
        if (mode.equals("kafka"))
            for (int partition = 0; partition < 10; partition++) awaitEvents(partition, LongStream.rangeClosed(1, sent.get()));
        if (mode.equals("http")) soon().until(() -> client.session().get("viewers", "poster").row().getLong("views") == sent.get());
    }

    /** Through the last node, which is never paused. */
    private void post() {
        try {
            var secrets = new ClusterFolder(cluster.dir()).secrets();
            var admin = Credentials.read(secrets.adminCredentials());
            var tls = (io.netty.handler.ssl.JdkSslContext) io.netty.handler.ssl.SslContextBuilder.forClient()
                    .sslProvider(io.netty.handler.ssl.SslProvider.JDK).trustManager(secrets.authority().toFile()).build();
            var http = HttpClient.newBuilder().sslContext(tls.context()).build();
            String port = ClusterFile.read(cluster.dir()).nodes().getLast().http().toString();
            while (going) {
                var request = HttpRequest.newBuilder(URI.create("https://" + port + "/v1/sources/events/events?stream=p&offset=" + sent.get()))
                        .header("Authorization", "Basic " + Base64.getEncoder().encodeToString((admin.account() + ":" + admin.secret()).getBytes()))
                        .POST(HttpRequest.BodyPublishers.ofString("{\"viewer\": \"poster\", \"video\": \"v\", \"type\": \"view\", \"watch_ms\": 0, \"ts\": 1}\n"));
                if (http.send(request.build(), HttpResponse.BodyHandlers.ofString()).statusCode() == 200) sent.incrementAndGet();
            }
        } catch (Exception e) {
            throw new IllegalStateException(e);
        }
    }

    private static long fences() throws Exception {
        long count = 0;
        try (Stream<Path> files = Files.walk(cluster.dir())) {
            for (Path log : files.filter(file -> file.toString().endsWith(".log")).toList())
                count += new String(Files.readAllBytes(log), "ISO-8859-1").lines().filter(line -> line.contains("fencing ")).count();
        } catch (java.io.UncheckedIOException vanished) {
            return fences();
        }
        return count;
    }

    /** A machine's pause stops the processes of its named jobs too. */
    private static void pause(LocalNode node, int millis) throws Exception {
        String pids = Stream.concat(Stream.of(node.process().orElseThrow()), node.process().orElseThrow().descendants())
                .map(process -> Long.toString(process.pid())).collect(Collectors.joining(" "));
        new ProcessBuilder("sh", "-c", "kill -STOP " + pids + "; sleep " + millis / 1000.0 + "; kill -CONT " + pids).start().waitFor();
    }
}
