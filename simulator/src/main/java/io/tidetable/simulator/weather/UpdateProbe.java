package io.tidetable.simulator.weather;

import static io.tidetable.simulator.time.Timeline.MILLI;

import io.tidetable.core.metadata.ClusterState;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.world.Incarnation;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.World;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Times updates from their first try until they are saved. Each deletes a row that does not exist, so the model need not know of it. */
final class UpdateProbe {
    private static final long LOOK_NANOS = 20 * MILLI;

    final Samples nanos = new Samples();

    private final World world;
    private final ClusterState state;
    private final Access access;
    private long sent;
    private long saved;

    UpdateProbe(World world, ClusterState state, Access access) {
        this.world = world;
        this.state = state;
        this.access = access;
    }

    void update(byte[] key) {
        byte[] body = RowUpdate.CODEC.encode(new RowUpdate(Ledger.ACCOUNTS, key, true, List.of()));
        new Update(key, new Request.Update(0, 0, ++sent, 0, state.committed(), body)).look();
    }

    long unanswered() {
        return sent - saved;
    }

    /** While it waits it keeps looking at the map, and is sent again after a refusal, or to a new owner. */
    private final class Update {
        private final byte[] key;
        private final Request request;
        private final long began = world.now();
        private @Nullable Incarnation asked;
        private boolean done;

        Update(byte[] key, Request request) {
            this.key = key;
            this.request = request;
        }

        void look() {
            if (done) return;
            Server owner = access.ownerOf(key);
            Incarnation node = owner.incarnation();
            if (owner.awake() && node != null && !node.equals(asked)) {
                asked = node;
                access.ask(owner, "", request, this::answered);
            }
            world.timeline.after(LOOK_NANOS, this::look);
        }

        private void answered(Reply reply) {
            if (!(reply instanceof Reply.Saved)) {
                asked = null;
            } else if (!done) {
                done = true;
                saved++;
                nanos.add(began, world.now() - began);
            }
        }
    }
}
