package io.tidetable.node.link;

import java.util.concurrent.atomic.AtomicBoolean;

/** Whether a peer's process seems to have ended. All links to it share it, from any thread. */
final class Death {
    private final AtomicBoolean noted = new AtomicBoolean();
    private final Runnable announce;

    /** @param announce runs each time that the peer goes from alive to gone */
    Death(Runnable announce) {
        this.announce = announce;
    }

    void note() {
        if (!noted.getAndSet(true)) announce.run();
    }

    void disprove() {
        noted.set(false);
    }

    boolean noted() {
        return noted.get();
    }
}
