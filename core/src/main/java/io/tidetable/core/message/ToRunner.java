package io.tidetable.core.message;

import io.tidetable.core.port.Peer;
import io.tidetable.core.state.CommittedEpoch;
import io.tidetable.core.state.StreamId;
import java.util.List;

/** The messages of an epoch. Each counts only in the generation of its envelope. */
public sealed interface ToRunner extends Message {
    /** Asks for a report, if the receiver knows the state of that version. The shares hold from that report on. */
    record Tick(long tick, long version, Shares shares) implements ToRunner {}

    /** @param manifest the admitted attempts, in the order in which their records are folded */
    record Open(long version, CommittedEpoch epoch, List<AttemptId> manifest) {}

    /** An {@link Open} on its way, with a {@link PackedManifest}. */
    record Opening(long version, CommittedEpoch epoch, byte[] manifest) implements ToRunner {
        public static Opening of(Open open, List<Peer> owners) {
            return new Opening(open.version, open.epoch, PackedManifest.pack(open.manifest, owners));
        }

        public Open unpack(List<Peer> owners) {
            return new Open(version, epoch, PackedManifest.unpack(manifest, owners));
        }
    }

    record AttemptId(long reader, long attempt) {}

    /** One owner's share of a read task's output. */
    record Block(long attempt, StreamId stream, long from, byte[] records) implements ToRunner {}

    /** One owner's input to a later round, from another. */
    record Shuffle(long epoch, int round, byte[] records) implements ToRunner {}
}
