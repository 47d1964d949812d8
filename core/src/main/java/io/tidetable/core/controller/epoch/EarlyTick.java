package io.tidetable.core.controller.epoch;

import io.tidetable.core.message.ToController;
import io.tidetable.core.spi.cluster.Peer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * A tick that was sent while the epoch before it was still open. Its answers wait here until that epoch has committed. So all
 * that the controller knows of the open epoch, such as the moment from which it makes reads fresh (P6), stays as it was.
 */
record EarlyTick(long sentNanos, Set<Peer> asked, List<Answer> answers) {
    record Answer(Peer from, ToController.TickAnswer message, long nanos) {}

    EarlyTick(long sentNanos, Set<Peer> asked) {
        this(sentNanos, asked, new ArrayList<>());
    }
}
