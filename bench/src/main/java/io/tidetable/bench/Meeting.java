package io.tidetable.bench;

import io.tidetable.bench.check.Checker;
import io.tidetable.bench.check.Evidence;
import io.tidetable.bench.check.Portion;
import io.tidetable.bench.drive.ShareRecord;
import io.tidetable.bench.drive.Threads;
import io.tidetable.bench.load.Plan;
import io.tidetable.bench.measure.Report;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;

/**
 * How the shares of a run start together and reach one verdict. Each of the others keeps one connection to share 0,
 * which carries in turn: its plan, the start time, what it measured, all shares' evidence about its portion of the rows,
 * what its check found, and the report.
 */
final class Meeting implements AutoCloseable {
    private static final int VERSION = 2;
    private static final Duration PATIENCE = Duration.ofMinutes(30);

    record Ready(int version, int share, Plan plan) {}

    private record Link(Socket socket) {
        void send(Object record) throws IOException {
            byte[] json = Json.MAPPER.writeValueAsBytes(record);
            DataOutputStream out = new DataOutputStream(socket.getOutputStream());
            out.writeInt(json.length);
            out.write(json);
        }

        <T> T receive(Class<T> type) throws IOException {
            try {
                DataInputStream in = new DataInputStream(socket.getInputStream());
                return Json.MAPPER.readValue(in.readNBytes(in.readInt()), type);
            } catch (IOException | RuntimeException e) {
                throw new IOException(
                        "got no record from the share at " + socket.getRemoteSocketAddress() + ": " + e, e);
            }
        }
    }

    private interface Talk<T> {
        T with(int share, Link link) throws IOException;
    }

    private final Share share;
    private final Plan plan;
    private final List<Link> links = new ArrayList<>();
    /** On share 0: the other shares by their number. */
    private final Map<Integer, Link> others = new TreeMap<>();

    Meeting(Share share, Plan plan) {
        this.share = share;
        this.plan = plan;
    }

    /** Returns, on all shares at about the same moment, the wall-clock time that names the run. */
    long start() throws IOException, InterruptedException {
        if (share.index() > 0) {
            Link link = link(dial());
            link.send(new Ready(VERSION, share.index(), plan));
            return link.receive(Long.class);
        }
        if (plan.clients().shares() > 1) admitOthers();
        long startMillis = System.currentTimeMillis();
        for (Link link : links) link.send(startMillis);
        return startMillis;
    }

    /** On share 0: what the others measured. */
    List<ShareRecord> collect() throws InterruptedException {
        return withEach((_, link) -> link.receive(ShareRecord.class));
    }

    /** On share 0: gives each of the others what it needs to check its portion. */
    void deal(List<Evidence> evidence, int partitions) throws InterruptedException {
        withEach((other, link) -> {
            Portion portion = new Portion(other, plan.clients().shares(), partitions);
            for (Evidence each : evidence) link.send(each.about(portion));
            return portion;
        });
    }

    /** On share 0: what the others' checks found. */
    List<Checker.Outcome> outcomes() throws InterruptedException {
        return withEach((_, link) -> link.receive(Checker.Outcome.class));
    }

    /** On share 0. */
    Report announce(Report report) throws IOException {
        for (Link link : links) link.send(report);
        return report;
    }

    /** On the other shares: waits for all shares' evidence about this one's portion. */
    List<Evidence> handIn(ShareRecord record) throws IOException {
        links.getFirst().send(record);
        List<Evidence> evidence = new ArrayList<>();
        while (evidence.size() < plan.clients().shares())
            evidence.add(links.getFirst().receive(Evidence.class));
        return evidence;
    }

    /** On the other shares: waits for the verdict. */
    Report handIn(Checker.Outcome outcome) throws IOException {
        links.getFirst().send(outcome);
        return links.getFirst().receive(Report.class);
    }

    private <T> List<T> withEach(Talk<T> talk) throws InterruptedException {
        return Threads.all(others.entrySet().stream()
                .<Callable<T>>map(other -> () -> talk.with(other.getKey(), other.getValue()))
                .toList());
    }

    private void admitOthers() throws IOException {
        try (ServerSocket server = new ServerSocket()) {
            server.bind(share.collector(), plan.clients().shares());
            server.setSoTimeout((int) PATIENCE.toMillis());
            while (others.size() < plan.clients().shares() - 1) {
                Link link = link(server.accept());
                Ready ready = link.receive(Ready.class);
                if (ready.version != VERSION)
                    throw new IOException(
                            "share " + ready.share + " speaks version " + ready.version + ", not " + VERSION);
                if (!ready.plan.equals(plan))
                    throw new IOException(
                            "share " + ready.share + " has other options: " + ready.plan + ", not " + plan);
                if (ready.share == 0 || others.put(ready.share, link) != null)
                    throw new IOException("two processes claim share " + ready.share);
            }
        }
    }

    /** Share 0 listens only once it has loaded its own rows. */
    private Socket dial() throws IOException, InterruptedException {
        InetSocketAddress collector = Objects.requireNonNull(share.collector());
        for (long began = System.nanoTime(); ; Thread.sleep(200)) {
            try {
                return new Socket(collector.getHostString(), collector.getPort());
            } catch (ConnectException e) {
                if (System.nanoTime() - began > PATIENCE.toNanos())
                    throw new IOException("share 0 never listened on " + collector, e);
            }
        }
    }

    private Link link(Socket socket) throws IOException {
        Link link = new Link(socket);
        links.add(link);
        socket.setKeepAlive(true);
        socket.setTcpNoDelay(true);
        return link;
    }

    @Override
    public void close() throws IOException {
        for (Link link : links) link.socket.close();
    }
}
