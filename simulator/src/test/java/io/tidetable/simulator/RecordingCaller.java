package io.tidetable.simulator;

import io.tidetable.core.spi.Caller;
import io.tidetable.wire.Reply;
import java.util.List;

/** A connection without an account, which adds its replies to a list. */
class RecordingCaller implements Caller {
    private final List<Reply> recorded;

    RecordingCaller(List<Reply> replies) {
        recorded = replies;
    }

    @Override
    public void reply(Reply reply) {
        recorded.add(reply);
    }

    @Override
    public String account() {
        return "";
    }
}
