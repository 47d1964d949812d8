package io.tidetable.node.port;

import io.tidetable.core.spi.Caller;
import io.tidetable.wire.Reply;

/** The caller of the updates that one read of a socket has brought. It times their answers, so the session keeps nothing for each. */
record ArrivedUpdates(ClientSession session, Mailbox mailbox, String account, boolean mayReadAll, long arrivedNanos)
        implements Caller {
    private record Answer(ClientSession to, Reply reply, long arrivedNanos) implements Mailbox.Letter {
        @Override
        public void deliver(long now) {
            to.answerUpdate(reply, now - arrivedNanos);
        }
    }

    @Override
    public void reply(Reply reply) {
        mailbox.post(new Answer(session, reply, arrivedNanos));
    }

    @Override
    public boolean mayRead(String table) {
        return mayReadAll || session.mayRead(table);
    }

    @Override
    public boolean isAdmin() {
        return session.isAdmin();
    }

    @Override
    public boolean gone() {
        return session.gone();
    }
}
