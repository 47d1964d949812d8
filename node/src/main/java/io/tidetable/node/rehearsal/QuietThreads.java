package io.tidetable.node.rehearsal;

import java.io.PrintStream;

/** A rehearsal's threads, and all that they start. Their log lines are dropped, since those tell of a cluster that does not exist. */
final class QuietThreads {
    private static final ThreadGroup GROUP = new ThreadGroup("rehearsal");

    private QuietThreads() {}

    static synchronized void start(String name, Runnable task) {
        if (!(System.err instanceof Filter)) System.setErr(new Filter(System.err));
        Thread.ofPlatform().group(GROUP).name(name).daemon().start(task);
    }

    /** The logger has no filter of its own. It looks up the standard error stream for each line. */
    private static final class Filter extends PrintStream {
        Filter(PrintStream log) {
            super(log, true, log.charset());
        }

        @Override
        public void write(byte[] bytes, int from, int length) {
            if (!GROUP.parentOf(Thread.currentThread().getThreadGroup())) super.write(bytes, from, length);
        }
    }
}
