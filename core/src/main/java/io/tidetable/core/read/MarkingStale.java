package io.tidetable.core.read;

import io.tidetable.core.spi.Caller;
import io.tidetable.wire.Reply;

/** Marks the row stale even if this node is current again before the row is copied. */
record MarkingStale(Caller caller) implements Caller {
    @Override
    public void reply(Reply reply) {
        caller.reply(
                reply instanceof Reply.Row row
                        ? new Reply.Row(row.id(), row.epoch(), true, row.catalogVersion(), row.found(), row.row())
                        : reply);
    }

    @Override
    public String account() {
        return caller.account();
    }

    @Override
    public void whenRoom(Runnable answer) {
        caller.whenRoom(answer);
    }

    @Override
    public boolean waits() {
        return caller.waits();
    }

    @Override
    public boolean gone() {
        return caller.gone();
    }
}
