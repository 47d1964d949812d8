package io.tidetable.core.metadata.decision;

import io.tidetable.wire.codec.NodeCodec;
import java.util.List;
import java.util.stream.Stream;

/** A record of the control log. It takes effect only on the state of the version that it was made for. */
public record Proposal(long baseVersion, long nonce, List<Decision> decisions) {
    public static final NodeCodec<Proposal> CODEC = NodeCodec.of(Proposal.class);

    /** The input of its commit. It has one at most. */
    public List<Decision.Consumed> input() {
        return decisions.stream()
                .flatMap(decision ->
                        decision instanceof Decision.Commit commit ? commit.input().stream() : Stream.empty())
                .toList();
    }

    public Proposal withInput(List<Decision.Consumed> input) {
        return new Proposal(
                baseVersion,
                nonce,
                decisions.stream()
                        .map(decision -> decision instanceof Decision.Commit commit
                                ? new Decision.Commit(commit.epoch(), commit.touched(), input)
                                : decision)
                        .toList());
    }
}
