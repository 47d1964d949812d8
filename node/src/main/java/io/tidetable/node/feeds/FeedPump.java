package io.tidetable.node.feeds;

import io.tidetable.client.ClientOptions;
import io.tidetable.client.Futures;
import io.tidetable.client.OutputCursor;
import io.tidetable.client.OutputPage;
import io.tidetable.client.OutputRecord;
import io.tidetable.client.Row;
import io.tidetable.client.RowKey;
import io.tidetable.client.Session;
import io.tidetable.client.Tidetable;
import io.tidetable.core.spi.input.Sources;
import io.tidetable.net.transport.SparseLog;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Reply;
import io.tidetable.wire.catalog.FeedFit;
import io.tidetable.wire.catalog.OutputFields;
import io.tidetable.wire.catalog.Outputs;
import io.tidetable.wire.jobs.Feed;
import io.tidetable.wire.jobs.FeedPosition;
import io.tidetable.wire.jobs.Lapse;
import io.tidetable.wire.names.FormerName;
import io.tidetable.wire.view.Problem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/** Runs one feed on a thread of its own, until it is closed. After any failure it starts again from the committed position. */
final class FeedPump implements AutoCloseable {
    private static final SparseLog LOG = new SparseLog(FeedPump.class);
    private static final int PAGE_RECORDS = 50_000;
    private static final String OLDEST = OutputCursor.oldest().toString();
    private static final int POLLS_PER_INTERVAL = 4;
    private static final Duration RETRY = Duration.ofSeconds(1);
    private static final String MAY_REPEAT =
            ", since its job was restored or made anew. If that job reads some of its input a second time, or its timers and expiries"
                    + " come a second time, the feed will also repeat their records, unless you restore both jobs from one backup";
    private static final String AWAITS_RESTORE =
            "a restore has yet to give it the records that were on their way. If that restore was cut short, run it again."
                    + " The records are lost only if the backup is";

    /**
     * @param catalog the follower's
     * @param skip the value of {@link Feed#skipParameter}
     * @param paused whether the follower is. The feed then only notes its {@link FeedStart}.
     */
    record Task(Feed feed, Catalog catalog, String skip, Duration interval, boolean paused) {}

    /** The feed cannot go on as it is. */
    private static final class Stuck extends RuntimeException {
        private static final long serialVersionUID = 1;

        Stuck(String why) {
            super(why);
        }
    }

    private final Task task;
    private final Feed feed;
    private final FeedLag lag;
    private final List<Tidetable> clients = new ArrayList<>();
    private volatile Optional<String> problem = Optional.empty();
    private volatile boolean closed;

    FeedPump(Task task, ClientOptions ownJob, ClientOptions cluster) {
        this.task = task;
        feed = task.feed;
        lag = new FeedLag(task.catalog.sourceIndex(feed.source()), task.interval);
        Thread.ofPlatform().name("feed").daemon().start(() -> run(ownJob, cluster));
    }

    Sources.Lag lag() {
        return lag.now();
    }

    Optional<Problem> problem() {
        return problem.map(text -> Problem.Code.FEED.fault(feed.describe() + " " + text));
    }

    @Override
    public void close() {
        closed = true;
        disconnect();
    }

    private void run(ClientOptions ownJob, ClientOptions cluster) {
        while (!closed) {
            try {
                pump(connect(ownJob), connect(cluster));
            } catch (RuntimeException e) {
                if (closed) return;
                lag.interrupted();
                problem = Optional.of("waits: " + Objects.requireNonNullElse(e.getMessage(), e.toString()));
                LOG.warn("{} will be tried again: {}", feed.describe(), e.toString());
                LockSupport.parkNanos(RETRY.toNanos());
            } finally {
                disconnect();
            }
        }
    }

    private void pump(Tidetable follower, Tidetable cluster) {
        var stream = new FeedStream(follower, feed);
        Tidetable upstream = feed.fillsCopy()
                ? new CopyStart(feed, task.catalog, stream).upstreamIn(cluster)
                : cluster.jobOf(Outputs.PREFIX + feed.output());
        if (!feed.fillsCopy() && stream.start().isEmpty()) {
            stream.send(FeedStart.note(upstream, feed));
            stream = new FeedStream(follower, feed);
        }
        if (task.paused) {
            problem = Optional.empty();
            close();
        } else follow(upstream, stream, start(follower, upstream, stream), new CopiesFirst(follower, upstream));
    }

    private FeedPosition start(Tidetable follower, Tidetable upstream, FeedStream stream) {
        FeedPosition.Origin origin = originOf(upstream.map());
        Optional<FeedPosition> saved = stream.start()
                .filter(at ->
                        origin.continues(at.origin(), feed) && !at.cursor().isEmpty());
        Optional<OutputCursor> cursor = saved.flatMap(at -> FeedStart.cursor(upstream, feed, at));
        var loader = new CopyLoader(feed, upstream, follower, stream);
        boolean freesMemory = feed.fillsCopy() && loader.wouldFreeMemory();
        if (cursor.isPresent() && !freesMemory) {
            FeedPosition at = saved.orElseThrow();
            // The sender that closed the gate may have ended before this step.
            if (!at.whole()) stream.awaitUpdates();
            return new FeedPosition(origin, cursor.get().toString(), at.whole(), at.restored());
        }
        if (!feed.fillsCopy())
            return new FeedPosition(origin, oldest(stream, upstream, origin).toString(), true);
        problem = Optional.of("is loading a snapshot, and the job's other events and its timers wait meanwhile");
        return loader.load(origin, task.catalog.feeds(), freesMemory);
    }

    private OutputCursor oldest(FeedStream stream, Tidetable upstream, FeedPosition.Origin origin) {
        boolean isOtherUpstream = stream.start()
                .filter(at -> at.origin().cluster() != origin.cluster())
                .isPresent();
        boolean awaitsRestore =
                stream.start().filter(at -> at.cursor().isEmpty()).isPresent();
        String missed = "it has missed records that the output no longer has" + (isOtherUpstream ? MAY_REPEAT : "");
        requireSkip(awaitsRestore ? AWAITS_RESTORE : missed, stream.offset());
        if (!isOtherUpstream || hasOwnFirstEpoch(upstream)) return OutputCursor.oldest();
        // The follower may have had a backup's records from the upstream that was backed up. Their restore may be yet
        // to come.
        OutputCursor cursor =
                read(upstream, OutputCursor.afterRestored(), 1).first(0).next();
        stream.send(new FeedPosition(origin, cursor.toString(), true));
        return cursor;
    }

    /** Whether the upstream's job has itself made records in the epoch that a restore gives to those of a backup. */
    private boolean hasOwnFirstEpoch(Tidetable upstream) {
        return read(upstream, OutputCursor.oldest(), 1).records().stream()
                        .anyMatch(first -> first.epoch() == Outputs.RESTORED_EPOCH)
                && !hasRestoredRecords(upstream);
    }

    private boolean hasRestoredRecords(Tidetable upstream) {
        Session session = upstream.session();
        Futures.await(session.catchUpAsync());
        return session.get(Outputs.PREFIX + feed.output(), Outputs.RESTORED_KEY).row() != null;
    }

    private void follow(Tidetable upstream, FeedStream stream, FeedPosition start, CopiesFirst copies) {
        var epochs = new WholeEpochs(OutputCursor.parse(start.cursor()), FeedStream::fills);
        long levelEpoch = lacksLevel(start) ? upstream.session().sync() : 0;
        FeedPosition at = start;
        while (!closed) {
            stream.check();
            lag.committed(stream.committedOffset());
            long askedNanos = System.nanoTime();
            OutputPage page = read(upstream, epochs.cursor(), PAGE_RECORDS);
            if (page.missed().isPresent() && !epochs.cursor().equals(OutputCursor.oldest()))
                throw new Stuck("it has fallen behind for longer than its records are kept");
            if (!feed.fillsCopy() && at.whole() && lag.isBehind()) copies.awaitFor(page);
            Reply.ClusterMap map = upstream.map();
            if (!originOf(map).equals(at.origin())) throw new Stuck("its job now publishes other fields");
            long unfinished = feed.fillsCopy() ? lastUnfinishedEpoch(upstream, page) : 0;
            epochs.unfinishedThrough(unfinished);
            List<Lapse> lapses = OutputFields.lapses(map.catalog(), feed);
            var repacker = new Repacker(feed, OutputFields.all(map.catalog(), feed.output()), stream.source());
            int good = (int) page.records().stream()
                    .takeWhile(record -> lapseOf(record, lapses).isEmpty()
                            && repacker.replacedIn(record.fields().packed()).isEmpty())
                    .count();
            epochs.add(page.first(good), repacker::ofRecord);
            for (WholeEpochs.Cut cut : epochs.takeBatches()) at = send(cut, at, stream);
            if (lacksLevel(at) && at.whole() && epochs.takenThrough() >= levelEpoch) {
                at = at.level(task.catalog.feeds());
                stream.send(at);
            }
            if (good < page.records().size() || (page.backlog() == 0 && epochs.isEmpty()))
                requireGiven(map.catalog(), stream);
            if (good < page.records().size()) {
                OutputRecord bad = page.records().get(good);
                stream.awaitCommits();
                OutputCursor after = skip(lapseOf(bad, lapses).orElseThrow(() -> onlyReplaced(bad, repacker)), stream);
                at = send(new WholeEpochs.Cut(List.of(), after, true), at, stream);
                epochs = new WholeEpochs(after, FeedStream::fills);
                continue;
            }
            // "The oldest" moves on as records expire, so a feed that starts on an empty output saves a real place at
            // once.
            if (epochs.isEmpty() && at.cursor().equals(OLDEST))
                at = send(new WholeEpochs.Cut(List.of(), page.next(), true), at, stream);
            problem = Optional.empty();
            if (page.backlog() == 0
                    && epochs.isEmpty()
                    && !page.stale()
                    && (unfinished == 0 || unfinished < page.next().completeEpoch())) lag.covered(askedNanos);
            if (page.backlog() == 0 || page.records().isEmpty())
                LockSupport.parkNanos(task.interval.toNanos() / POLLS_PER_INTERVAL);
        }
    }

    private boolean lacksLevel(FeedPosition at) {
        return feed.fillsCopy() && !at.isLevel(feed, task.catalog.feeds());
    }

    /** See {@link Outputs#MARKED_SHARD}. */
    private long lastUnfinishedEpoch(Tidetable upstream, OutputPage page) {
        Session session = upstream.session();
        session.advanceTo(page.next().completeEpoch());
        Row head = session.get(new RowKey(Outputs.PREFIX + feed.output(), Outputs.headKey(Outputs.MARKED_SHARD)))
                .row();
        return head == null ? 0 : Outputs.Chunk.of(head.packed()).epoch();
    }

    private static Optional<Lapse> lapseOf(OutputRecord record, List<Lapse> lapses) {
        for (Lapse lapse : lapses) if (lapse.covers(record.epoch())) return Optional.of(lapse);
        return Optional.empty();
    }

    /** Call once the follower has been sent all good records. */
    private void requireGiven(Catalog upstream, FeedStream stream) {
        Optional<String> withdrawal = FeedFit.withdrawal(feed, upstream);
        if (withdrawal.isEmpty()) return;
        stream.awaitCommits();
        throw new Stuck(withdrawal.get());
    }

    private Stuck onlyReplaced(OutputRecord record, Repacker repacker) {
        FormerName old = repacker.replacedIn(record.fields().packed()).orElseThrow();
        return new Stuck(
                ("its next records are older than field '%s', and have only '%s', which this job no longer reads. Deploy a job"
                                + " that reads both until the feed has caught up. To apply them without that value, deploy a job that does not"
                                + " replace it, with --drop field:%s.%2$s")
                        .formatted(old.successor(), old.name(), feed.source()));
    }

    /** Where the feed goes on after a lapse that has ended, if the operator has accepted the loss. */
    private OutputCursor skip(Lapse lapse, FeedStream stream) {
        requireSkip(
                "the records of epochs %d to %d lack %s"
                        .formatted(lapse.fromEpoch(), lapse.untilEpoch() - 1, lapse.fields()),
                stream.offset() + lapse.untilEpoch());
        return OutputCursor.fromEpoch(lapse.untilEpoch());
    }

    /** @param gap a number that no other gap has, so that the operator's word holds for this one alone */
    private void requireSkip(String loss, long gap) {
        if (!task.skip.equals(Long.toString(gap)))
            throw new Stuck(loss + ". To go on without them, deploy with --param " + feed.skipParameter() + "=" + gap);
    }

    private FeedPosition send(WholeEpochs.Cut cut, FeedPosition before, FeedStream stream) {
        if (before.whole() && !cut.whole()) stream.closeGate(before.movedTo(before.cursor(), false));
        FeedPosition reached = before.movedTo(cut.cursor().toString(), cut.whole());
        cut.events().forEach(stream::add);
        stream.send(reached);
        lag.sent(stream.offset());
        return reached;
    }

    private OutputPage read(Tidetable upstream, OutputCursor cursor, int records) {
        return upstream.readOutput(feed.output(), cursor, records, Duration.ZERO);
    }

    private FeedPosition.Origin originOf(Reply.ClusterMap upstream) {
        Optional<String> misfit = FeedFit.misfit(feed, upstream.catalog(), task.catalog);
        if (misfit.isPresent()) throw new Stuck(misfit.get());
        return feed.fillsCopy()
                ? FeedPosition.Origin.ofCopy(
                                upstream.cluster(), upstream.catalog().feeds(), feed)
                        .orElseThrow()
                : FeedPosition.Origin.ofOutput(upstream.cluster(), feed);
    }

    private Tidetable connect(ClientOptions options) {
        Tidetable client = Tidetable.connect(options);
        synchronized (this) {
            clients.add(client);
        }
        if (closed) disconnect();
        return client;
    }

    /** This also ends any call that the thread is waiting for. */
    private synchronized void disconnect() {
        clients.forEach(Tidetable::abort);
        clients.clear();
    }
}
