package io.tidetable.node.threads;

import java.util.List;

/** The threads of the JVM's optimising compiler. Only Linux tells of them. */
public final class Compilers {
    private final List<SystemThread> threads = SystemThread.all().stream()
            .filter(thread -> thread.name().startsWith("C2 Compiler"))
            .toList();

    List<SystemThread> threads() {
        return threads;
    }

    public boolean exist() {
        return !threads.isEmpty();
    }

    /** Whether more code would only have to wait for them. */
    public boolean areAllBusy() {
        return exist() && threads.stream().allMatch(SystemThread::isRunnable);
    }
}
