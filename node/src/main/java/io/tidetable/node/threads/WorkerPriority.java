package io.tidetable.node.threads;

import io.tidetable.node.threads.Scheduler.Policy;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** How far batch work yields to reads and updates. Linux only. */
public enum WorkerPriority {
    /** Workers compete almost as equals. One step of niceness keeps their own time from counting as a crowd on the cores. */
    NORMAL(Policy.BATCH, 1),
    /** Workers get a tenth of a contested core. */
    LOW(Policy.BATCH, 10),
    /** Workers get only what no other thread wants, and are put off their core at once. */
    IDLE(Policy.IDLE, 10);

    private static final Logger LOG = LoggerFactory.getLogger(WorkerPriority.class);

    /**
     * Just longer than the system's default, so that any other thread may go first when it wakes up. A thread that yields waits
     * many times its slice for the next, and may hold one of the JVM's locks meanwhile.
     */
    private static final Duration SLICE = Duration.ofMillis(4);

    /** A worker of the idle class gets a slice now and then even though a request waits, and keeps the core for all of that slice. */
    private static final Duration IDLE_SLICE = Duration.ofMillis(2);

    private final Policy policy;
    private final int nicer;

    WorkerPriority(Policy policy, int nicer) {
        this.policy = policy;
        this.nicer = nicer;
    }

    /** For threads that nothing relieves if they starve. */
    public WorkerPriority unrelieved() {
        return this == IDLE ? LOW : this;
    }

    public void applyToThisThread() {
        applyTo(Scheduler.THIS_THREAD);
    }

    /**
     * Has the optimising compiler yield. After a failover it has seconds of work, none of which is as urgent as the
     * requests and the recovery. The JVM's own option for that would lower the quick compiler's priority too.
     */
    public void applyToCompiler() {
        for (SystemThread thread : new Compilers().threads()) unrelieved().applyTo(thread.id());
    }

    private void applyTo(int thread) {
        if (!Scheduler.schedule(thread, policy, nicer, this == IDLE ? IDLE_SLICE : SLICE))
            LOG.warn("the system refused to lower a worker's priority; reads may wait behind batches");
    }
}
