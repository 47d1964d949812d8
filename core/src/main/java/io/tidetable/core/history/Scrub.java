package io.tidetable.core.history;

import io.tidetable.core.member.Context;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.spi.storage.DamageLog;
import io.tidetable.core.spi.storage.Scrubber;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Has all stored files verified over and over, at a pace that other work does not feel, and sees to what is found. The files that
 * the start has left unread go at the disk's own pace, except while epochs wait for this node's loads.
 */
public final class Scrub {
    /** The part of the bulk rate at which files are read. */
    private static final int RATE_DIVISOR = 16;

    private static final Duration BETWEEN_PASSES = Duration.ofSeconds(10);

    /** A repair can be over in less than a second, and an operator should still hear of the disk. */
    private static final Duration NOTICE_LASTS = Duration.ofHours(1);

    private final Context context;
    private final Scrubber files;
    private final DamageLog damage;
    private final CopyAudit copies;
    private final Runnable rewriteJournal;
    private final BooleanSupplier loading;
    private long noticed;
    private long noticedNanos;

    /**
     * @param rewriteJournal writes what the journal should hold anew, from memory
     * @param loading whether loads that somebody waits for are under way
     */
    public Scrub(Context context, CopyAudit copies, Runnable rewriteJournal, BooleanSupplier loading) {
        this.loading = loading;
        this.context = context;
        this.copies = copies;
        this.rewriteJournal = rewriteJournal;
        files = context.ports().scrubber();
        damage = context.ports().damage();
        context.host().execute(this::step);
    }

    private void step() {
        files.step(step -> {
            damage.scrubbed(step);
            // A write to a full disk would end the incarnation. The next pass finds the damage again.
            if (step.journalDamaged()
                    && !context.state().nodes().spares(context.self().name())) rewriteJournal.run();
            if (step.endsPass()) copies.lookAgain();
            boolean hurries = !files.hasVerifiedAll() && !loading.getAsBoolean();
            double seconds = hurries
                    ? 0
                    : (double) step.bytes() * RATE_DIVISOR / context.tuning().bulkBytesPerSecond();
            context.host().after((long) (seconds * 1e9) + (step.endsPass() ? BETWEEN_PASSES.toNanos() : 0), this::step);
        });
    }

    /** Call several times a second. */
    public void beat() {
        copies.suspect(files.takeHarmed());
        copies.beat();
        if (files.filesSetAside() > 0 && allPartitionsInSync()) files.deleteSetAside();
        if (noticed != damage.count() + damage.failures()) {
            noticed = damage.count() + damage.failures();
            noticedNanos = context.now();
        }
    }

    /** Files that cannot be read may hold any partition. */
    private boolean allPartitionsInSync() {
        ClusterState state = context.state();
        return state.layout().settled()
                && IntStream.range(0, state.partitions())
                        .allMatch(partition -> state.placement(partition).fullyCopied());
    }

    public List<String> problems() {
        return copies.problems();
    }

    /** For the status. They do not make it unhealthy, since a copy that is still lacking is a problem of its own. */
    public List<String> notices() {
        List<String> notices = new ArrayList<>();
        if (!files.hasVerifiedAll())
            notices.add("it is verifying its files after a start, and its copies count once that is done");
        boolean recent = noticed > 0 && context.now() - noticedNanos < NOTICE_LASTS.toNanos();
        if (recent && damage.count() > 0)
            notices.add("damage was found on its disk (%d so far); the latest: %s"
                    .formatted(damage.count(), damage.latest()));
        if (recent && damage.failures() > 0)
            notices.add("its disk has failed (%d times so far); the latest: %s"
                    .formatted(damage.failures(), damage.latestFailure()));
        if (files.filesSetAside() > 0)
            notices.add(files.filesSetAside()
                    + " unreadable files are set aside until all partitions have three whole copies");
        return notices;
    }
}
