package io.tidetable.simulator.world;

import io.tidetable.core.spi.storage.Scrubber;
import java.util.BitSet;
import java.util.function.Consumer;

/** Makes the files that a start has left unread take as long to verify as real ones do. The simulator's are too small for that. */
final class LateScrubber implements Scrubber {
    private final Scrubber files;
    private final ProtocolThread protocol;
    private long delayNanos;

    LateScrubber(Scrubber files, ProtocolThread protocol, long delayNanos) {
        this.files = files;
        this.protocol = protocol;
        this.delayNanos = files.hasVerifiedAll() ? 0 : delayNanos;
    }

    @Override
    public void step(Consumer<Step> then) {
        if (delayNanos == 0) files.step(then);
        else protocol.after(delayNanos, () -> files.step(then));
        delayNanos = 0;
    }

    @Override
    public boolean hasVerifiedAll() {
        return files.hasVerifiedAll();
    }

    @Override
    public BitSet takeHarmed() {
        return files.takeHarmed();
    }

    @Override
    public boolean openedEmpty() {
        return files.openedEmpty();
    }

    @Override
    public int filesSetAside() {
        return files.filesSetAside();
    }

    @Override
    public void deleteSetAside() {
        files.deleteSetAside();
    }
}
