package io.tidetable.core.epoch;

import io.tidetable.core.member.Context;
import io.tidetable.core.message.ToRunner;
import io.tidetable.core.port.Lane;
import io.tidetable.core.port.Peer;
import java.util.List;

/** Sends a read task's output to the owners. */
final class BlockSender {
    private final Context context;

    BlockSender(Context context) {
        this.context = context;
    }

    /** @param blocks one for each owner */
    void send(Attempt attempt, List<Peer> owners, List<byte[]> blocks) {
        for (int node = 0; node < owners.size(); node++)
            context.send(
                    owners.get(node),
                    Lane.EPOCH,
                    new ToRunner.Block(attempt.number, attempt.stream, attempt.from, blocks.get(node)));
    }
}
