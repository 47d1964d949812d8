package io.tidetable.simulator.check;

import io.tidetable.core.message.Message;
import io.tidetable.core.message.ToLog;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.World;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.StoredCodec;

/** Nothing is sent or logged in a format that the control log has not made active, and every member writes the active one. */
public final class ActiveFormat implements Invariant {
    private final World world;
    private final ClusterState state;
    private Format seen = Format.CURRENT;

    public ActiveFormat(World world, Epochs epochs) {
        this.world = world;
        state = epochs.state();
    }

    @Override
    public void sentIn(Server from, Format format) {
        requireActive(format.number());
    }

    @Override
    public void sent(Server from, Server to, Message message) {
        if (message instanceof ToLog.Append append) requireActive(StoredCodec.formatNumber(append.record()));
    }

    @Override
    public void proposed(byte[] controlRecord) {
        requireActive(StoredCodec.formatNumber(controlRecord));
    }

    @Override
    public void committed(byte[] controlRecord) {
        if (state.format().isAfter(seen) && state.format() == Format.NEXT) world.trace.count("upgrades finalized", 1);
        seen = state.format();
        state.members()
                .forEach(member -> require(
                        member.build().writes(state.format()),
                        () -> member + " is a member, and cannot write " + state.format()));
    }

    private void requireActive(int format) {
        require(
                state.cluster() == 0 || format <= state.format().number(),
                () -> "format " + format + " is written while " + state.format() + " is active");
    }
}
