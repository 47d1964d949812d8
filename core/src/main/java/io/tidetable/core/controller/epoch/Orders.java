package io.tidetable.core.controller.epoch;

import io.tidetable.core.controller.context.LeaderContext;
import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.message.ToMember;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.spi.cluster.Peer;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Sends openings to the owners, and decisions to all members. A commit leaves out the input that its opening has named. */
final class Orders {
    private final LeaderContext context;
    private ToExecutor.@Nullable Opening opened;

    Orders(LeaderContext context) {
        this.context = context;
    }

    /** @param prepared the owners that are known to have the last opening */
    void announce(ToMember.Decided decided, Set<Peer> prepared) {
        ToMember.Decided brief = opened == null ? decided : decided.after(opened);
        for (Member member : context.state().members())
            context.send(member.peer(), prepared.contains(member.peer()) ? brief : decided);
    }

    void open(ToExecutor.Opening opening) {
        opened = opening;
        context.state().layout().owners().forEach(owner -> context.send(owner, opening));
    }
}
