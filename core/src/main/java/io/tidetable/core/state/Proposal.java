package io.tidetable.core.state;

import io.tidetable.wire.Codec;
import java.util.List;

/** A record of the control log. It takes effect only on the state of the version that it was made for. */
public record Proposal(long baseVersion, long nonce, List<Decision> decisions) {
    public static final Codec<Proposal> CODEC = Codec.of(Proposal.class);
}
