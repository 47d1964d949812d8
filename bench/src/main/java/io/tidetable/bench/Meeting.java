package io.tidetable.bench;

import io.tidetable.bench.drive.ShareRecord;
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
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * How the shares of a run start together and reach one verdict. Each of the others keeps one connection to share 0,
 * which carries four records in turn: its plan, the start time, what it measured, and the report.
 */
final class Meeting implements AutoCloseable {
    private static final int VERSION = 1;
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

    private final Share share;
    private final Plan plan;
    private final List<Link> links = new ArrayList<>();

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
    List<ShareRecord> collect() throws IOException {
        List<ShareRecord> records = new ArrayList<>();
        for (Link link : links) records.add(link.receive(ShareRecord.class));
        return records;
    }

    /** On share 0. */
    Report announce(Report report) throws IOException {
        for (Link link : links) link.send(report);
        return report;
    }

    /** On the other shares: waits for the verdict. */
    Report handIn(ShareRecord record) throws IOException {
        links.getFirst().send(record);
        return links.getFirst().receive(Report.class);
    }

    private void admitOthers() throws IOException {
        try (ServerSocket server = new ServerSocket()) {
            server.bind(share.collector(), plan.clients().shares());
            server.setSoTimeout((int) PATIENCE.toMillis());
            Set<Integer> present = new HashSet<>(Set.of(0));
            while (present.size() < plan.clients().shares()) {
                Ready ready = link(server.accept()).receive(Ready.class);
                if (ready.version != VERSION)
                    throw new IOException(
                            "share " + ready.share + " speaks version " + ready.version + ", not " + VERSION);
                if (!ready.plan.equals(plan))
                    throw new IOException(
                            "share " + ready.share + " has other options: " + ready.plan + ", not " + plan);
                if (!present.add(ready.share)) throw new IOException("two processes claim share " + ready.share);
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
