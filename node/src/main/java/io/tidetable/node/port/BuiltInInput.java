package io.tidetable.node.port;

import io.netty.channel.Channel;
import io.tidetable.net.auth.Account;
import io.tidetable.net.auth.Right;
import io.tidetable.net.transport.SparseLog;
import io.tidetable.wire.Request;
import io.tidetable.wire.kind.SourceKind;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Guards the built-in sources and streams on one connection, and logs who uses them. It lives on that connection's loop. */
final class BuiltInInput {
    private static final Logger AUDIT = LoggerFactory.getLogger("audit");
    private static final SparseLog LOG = new SparseLog(BuiltInInput.class);

    /** An import has thousands of batches, so each stream is logged once in this time. */
    private static final long QUIET_NANOS = TimeUnit.MINUTES.toNanos(1);

    private static final int MAX_STREAMS = 1000;

    private record Stream(String source, String name) {}

    private final Channel channel;
    private final Set<Stream> logged = new HashSet<>();
    private long sinceNanos = System.nanoTime();

    BuiltInInput(Channel channel) {
        this.channel = channel;
    }

    /** The message for refusing the batch, if the account may not send it. */
    Optional<String> forbids(Account account, Request.Produce batch, String source) {
        // A batch that covers no offsets only asks for its stream's position.
        if (batch.from() == batch.to()) return Optional.empty();
        // Closing needs the admin right, which the port has checked.
        Right right = batch.closes()
                ? Right.ADMIN
                : Right.alsoNeededFor(source, batch.stream()).orElse(null);
        if (right == null || account.equals(Account.SOURCES)) return Optional.empty();
        String action = AdminActions.describe(batch, source);
        boolean may = (SourceKind.of(source) instanceof SourceKind.Import(String table)
                        && Right.alsoNeededFor("", batch.stream()).isEmpty())
                ? account.mayOn(right, table)
                : account.may(right);
        if (!may) {
            LOG.warn("refused account '{}' from {}: {}", account.name(), channel.remoteAddress(), action);
            return Optional.of(account.lacks(right) + ", which it needs to " + action);
        }
        if (isNews(new Stream(source, batch.stream())) || batch.closes())
            AUDIT.info("account '{}' from {}: {}", account.name(), channel.remoteAddress(), action);
        return Optional.empty();
    }

    private boolean isNews(Stream stream) {
        if (System.nanoTime() - sinceNanos > QUIET_NANOS || logged.size() >= MAX_STREAMS) {
            logged.clear();
            sinceNanos = System.nanoTime();
        }
        return logged.add(stream);
    }
}
