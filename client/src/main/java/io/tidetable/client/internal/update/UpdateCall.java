package io.tidetable.client.internal.update;

import io.tidetable.client.OutcomeUnknownException;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Saved;
import io.tidetable.client.Schema;
import io.tidetable.client.UnmetConditionException;
import io.tidetable.client.Update;
import io.tidetable.client.internal.net.Dispatcher;
import io.tidetable.client.internal.net.RowCall;
import io.tidetable.client.internal.net.Topology;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Limits;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;
import io.tidetable.wire.frame.RemoteClock;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Saves one update. Its identity is fixed at the first send, and every retry repeats it (R7). */
public abstract class UpdateCall extends RowCall<Saved> {
    /** Far inside the window in which nodes remember request ids. */
    private static final int TRUSTED_INTERVALS = Limits.REQUEST_ID_EPOCHS / 10;

    /** For how long after its sending a try may be logged, at most. */
    private static final long TRY_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long PROCESS_ID = new SecureRandom().nextLong();
    private static final AtomicLong LAST_ID = new AtomicLong(new SecureRandom().nextLong());

    private final Update update;
    private Update.@Nullable Identity identity;
    private @Nullable RowUpdate resolved;

    @SuppressWarnings("this-escape")
    public // doubt() only sets a flag
    UpdateCall(Dispatcher dispatcher, Update update) {
        super(dispatcher, update.row());
        this.update = update;
        identity = update.identity().orElse(null);
        if (identity != null && identity.doubtful()) doubt();
    }

    /** Runs before the caller hears of it. */
    public abstract void onSaved(RowUpdate body, Saved saved);

    /** In place of that, for an update that was judged: this committed epoch shows its effect, if it had any. */
    public abstract void onJudged(long epoch);

    /** As in {@link Request.Update}. */
    public boolean erases() {
        return false;
    }

    /** @throws RefusedException if the update is not meant for the table that has its name now */
    public void requireMeant(Schema table) {}

    /** A verdict waits for the next epoch to open, and then to commit. */
    @Override
    public final boolean late(long waitedNanos) {
        boolean judged = resolved != null && resolved.isConditional();
        return super.late(
                waitedNanos - (judged ? 2 * dispatcher.view().topology().intervalNanos() : 0));
    }

    @Override
    public final @Nullable String route(long now) {
        Topology topology = dispatcher.view().topology();
        Schema table = topology.table(row.table());
        requireMeant(table);
        // A restore may have given the table another number since the last try.
        if (resolved == null || resolved.table() != table.number()) resolved = checked(update.resolve(table), topology);
        if (!update.suits(topology.cluster()))
            throw new RefusedException(Refusal.OTHER_CLUSTER, "this key was made up for another cluster");
        String owner = owner(topology, table);
        if (identity == null) {
            long age = dispatcher.view().epochAgeNanos(now);
            long trusted = TRUSTED_INTERVALS * topology.intervalNanos();
            if (age > trusted) return null;
            // A client that only updates learns no epochs from its replies; this keeps it from ever having to wait.
            if (age > trusted / 2) dispatcher.wantMap(now);
            identity = new Update.Identity(
                    PROCESS_ID, LAST_ID.incrementAndGet(), dispatcher.view().epoch(), false);
        }
        return Catalog.isReplaced(row.table()) ? owner : wayTo(owner, now);
    }

    @Override
    public final boolean writes() {
        return true;
    }

    @Override
    public final boolean isUpdate() {
        return true;
    }

    @Override
    public final Request request(long id, RemoteClock nodeClock) {
        if (!nodeClock.known()) return request(id);
        return addressed(plain(id).before(nodeClock.surelyAt(limitTry(TRY_NANOS))));
    }

    @Override
    public final Request request(long id) {
        return addressed(plain(id));
    }

    private Request addressed(Request.Update request) {
        return Catalog.isReplaced(row.table()) ? new Request.DeleteDropped(request) : onItsWay(request);
    }

    private Request.Update plain(long id) {
        Update.Identity same = Objects.requireNonNull(identity);
        byte[] body = RowUpdate.CODEC.encode(Objects.requireNonNull(resolved));
        Request.Update request = new Request.Update(
                        id, dispatcher.view().topology().cluster(), same.high(), same.low(), same.born(), body)
                .withKeyMadeAt(same.keyMillis());
        if (update.place().isPresent())
            request = request.in(update.place().get().turn());
        return erases() ? request.erasing() : request;
    }

    @Override
    public final void onAnswer(Reply reply) {
        if (reply instanceof Reply.Clock) {
            // The try was held up, or the link's last reading of the node's clock was old. Now it has a new one.
            attempt(System.nanoTime());
            return;
        }
        if (reply instanceof Reply.OutOfTurn) {
            update.place()
                    .orElseThrow()
                    .resendWhenDue(() -> dispatcher.loop().execute(() -> attempt(System.nanoTime())));
            return;
        }
        if (reply instanceof Reply.Judged judged) {
            onJudged(judged.epoch());
            if (judged.applied())
                succeed(saved(judged.stamp(), judged.position(), judged.remembered(), judged.keysKnownSinceMillis()));
            else finish(new UnmetConditionException(judged.epoch(), Objects.requireNonNull(resolved)));
            return;
        }
        Reply.Saved answer = (Reply.Saved) reply;
        Saved saved = saved(answer.stamp(), answer.position(), answer.epochs(), answer.keysKnownSinceMillis());
        onSaved(Objects.requireNonNull(resolved), saved);
        succeed(saved);
    }

    @Override
    public final OutcomeUnknownException unknown(String cause) {
        Update.Identity same = Objects.requireNonNull(identity);
        return new OutcomeUnknownException(
                cause,
                update.at(null)
                        .withIdentity(
                                new Update.Identity(same.high(), same.low(), same.born(), true, same.keyMillis())));
    }

    private Saved saved(long stamp, long position, long rememberedEpochs, long knownSinceMillis) {
        Duration interval = Duration.ofNanos(dispatcher.view().topology().intervalNanos());
        return new Saved(
                stamp,
                position,
                interval.multipliedBy(rememberedEpochs),
                knownSinceMillis == 0 ? Optional.empty() : Optional.of(Instant.ofEpochMilli(knownSinceMillis)));
    }

    private static RowUpdate checked(RowUpdate body, Topology topology) {
        body.check(topology.map().catalog());
        int size = RowUpdate.CODEC.size(body);
        if (size > Limits.UPDATE_BYTES)
            throw RefusedException.invalid("an update takes at most " + Limits.UPDATE_BYTES + " bytes, not " + size);
        return body;
    }
}
