package io.tidetable.core.controller;

import io.tidetable.core.controller.context.LeaderContext;
import io.tidetable.core.message.ToMember;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.Proposal;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.engine.SnapshotPart;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Brings a member's state up to date. One that has missed only the last few records, as when a controller died with a commit, gets
 * those. Any other gets an image of the state. With many streams that is slow to encode, so another thread does it, and the records
 * that are decided meanwhile follow the image. See journal/idle-streams.md.
 */
final class StateTransfers {
    /** About what an idle stream takes in an image. */
    private static final int STREAM_BYTES = 128;

    private final LeaderContext context;
    private final ClusterState state;
    /** The members that wait for the image that is being encoded. */
    private final Set<Peer> waiting = new LinkedHashSet<>();

    private final List<Proposal> sinceImage = new ArrayList<>();
    private List<ToMember.State> image = List.of();

    StateTransfers(LeaderContext context) {
        this.context = context;
        state = context.state();
    }

    void decided(Proposal proposal) {
        image = List.of();
        if (!waiting.isEmpty()) sinceImage.add(proposal);
    }

    /** @param version the member's, which is 0 if it has no state of this cluster */
    void asked(Peer member, long version) {
        List<Proposal> missed = state.lastProposals().stream()
                .dropWhile(proposal -> proposal.baseVersion() != version)
                .toList();
        int partBytes = context.tuning().chunkBytes();
        if (version > 0 && !missed.isEmpty()) {
            send(member, List.of(), missed);
        } else if (state.streams().size() <= partBytes / STREAM_BYTES) {
            if (image.isEmpty()) image = imageOf(state, partBytes);
            send(member, image, List.of());
        } else {
            if (waiting.isEmpty()) encodeApart(state.copy(), partBytes);
            waiting.add(member);
        }
    }

    private void encodeApart(ClusterState copy, int partBytes) {
        context.ports().workers().runApart(() -> imageOf(copy, partBytes), context.whileLeading(parts -> {
            waiting.stream().filter(state::isMember).forEach(member -> send(member, parts, sinceImage));
            waiting.clear();
            sinceImage.clear();
        }));
    }

    private static List<ToMember.State> imageOf(ClusterState state, int partBytes) {
        return SnapshotPart.cut(state.snapshot(), partBytes).stream()
                .map(part -> new ToMember.State(state.version(), part))
                .toList();
    }

    private void send(Peer member, List<ToMember.State> parts, List<Proposal> proposals) {
        parts.forEach(part -> context.send(member, part));
        proposals.forEach(proposal -> context.send(member, ToMember.Decided.whole(proposal)));
    }
}
