package io.tidetable.core.spi.storage;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a process has found wrong with its files, and how much it has verified. It outlives incarnations. Any thread. */
public final class DamageLog {
    private static final Logger LOG = LoggerFactory.getLogger(DamageLog.class);

    public enum Kind {
        LINEAGE,
        CHECKPOINT,
        JOURNAL,
        MARK,
        CONTROL_LOG,
        ACCOUNTS,
        /** A partition's history is not whole on a disk that counted as a copy of it. */
        COPY
    }

    private final AtomicLongArray found = new AtomicLongArray(Kind.values().length);
    private final AtomicLong foundRunning = new AtomicLong();
    private final AtomicLong scrubbedBytes = new AtomicLong();
    private final AtomicLong passes = new AtomicLong();
    private final AtomicBoolean failureUntold = new AtomicBoolean();
    private final AtomicLong failures = new AtomicLong();
    private volatile String latest = "";
    private volatile String latestFailure = "";

    /** For what was amiss when the files were opened. A crash in the middle of a write can look the same. */
    public void foundAtOpening(Kind kind, String what) {
        LOG.warn("damage: {}", what);
        latest = what;
        found.incrementAndGet(kind.ordinal());
    }

    /** For what this process has seen whole, and is no longer. */
    public void found(Kind kind, String what) {
        foundRunning.incrementAndGet();
        foundAtOpening(kind, what);
    }

    /** For a read, write or sync that failed, and so ends the incarnation. */
    public void diskFailed(IOException cause) {
        latestFailure = cause.toString();
        failures.incrementAndGet();
        failureUntold.set(true);
    }

    /** Whether the disk has failed since this node was last admitted. Trial writes go to other files, and may all succeed. */
    public boolean failedSinceAdmission() {
        return failureUntold.get();
    }

    public void admitted() {
        failureUntold.set(false);
    }

    public long failures() {
        return failures.get();
    }

    public String latestFailure() {
        return latestFailure;
    }

    public void scrubbed(Scrubber.Step step) {
        scrubbedBytes.addAndGet(step.bytes());
        if (step.endsPass()) passes.incrementAndGet();
    }

    public long count(Kind kind) {
        return found.get(kind.ordinal());
    }

    public long count() {
        return Stream.of(Kind.values()).mapToLong(this::count).sum();
    }

    public long countWhileRunning() {
        return foundRunning.get();
    }

    public String latest() {
        return latest;
    }

    public long scrubbedBytes() {
        return scrubbedBytes.get();
    }

    public long passes() {
        return passes.get();
    }
}
