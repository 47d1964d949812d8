package io.tidetable.core.serve;

import io.tidetable.core.spi.Caller;
import io.tidetable.wire.Reply;

/**
 * The caller of an update, where an interval has several epochs. Clients take a key's lifetime for a number of intervals,
 * so in epochs it would promise too much.
 */
record LifetimeInIntervals(Caller caller, int commitsPerInterval) implements Caller {
    static Caller of(Caller caller, int commitsPerInterval) {
        return commitsPerInterval == 1 ? caller : new LifetimeInIntervals(caller, commitsPerInterval);
    }

    @Override
    public void reply(Reply reply) {
        caller.reply(
                switch (reply) {
                    case Reply.Saved(long id, long stamp, long at, long remembered, long since) ->
                        new Reply.Saved(id, stamp, at, remembered / commitsPerInterval, since);
                    case Reply.Judged(
                            long id,
                            boolean applied,
                            long epoch,
                            long stamp,
                            long at,
                            long remembered,
                            long since) ->
                        new Reply.Judged(id, applied, epoch, stamp, at, remembered / commitsPerInterval, since);
                    default -> reply;
                });
    }

    @Override
    public String account() {
        return caller.account();
    }

    @Override
    public boolean mayRead() {
        return caller.mayRead();
    }

    @Override
    public boolean gone() {
        return caller.gone();
    }
}
