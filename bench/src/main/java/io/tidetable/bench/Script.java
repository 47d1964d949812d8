package io.tidetable.bench;

import java.io.IOException;

/** What happens to the cluster during a run. It has a thread of its own, and the run does not end before it does. */
@FunctionalInterface
public interface Script {
    Script NONE = stage -> {};

    void play(Stage stage) throws IOException, InterruptedException;
}
