package io.tidetable.simulator.client;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;

import io.tidetable.simulator.job.Tokens;
import io.tidetable.simulator.job.Write;
import io.tidetable.simulator.time.Dice;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.Limits;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.Objects;
import java.util.function.Consumer;

/** Sends one update under one identity until it is saved, surely refused, or too old for anyone to remember. */
final class UpdateTries {
    private final Clients clients;
    private final Dice dice;
    private final Connections connections;
    private final Write.Update update;
    private final boolean unruly;
    private final long born;
    private long pauseNanos = 20 * MILLI;
    private boolean mayBeLogged;
    private boolean finished;

    UpdateTries(Clients clients, Connections connections, Write.Update update, boolean unruly) {
        this.clients = clients;
        this.dice = clients.dice;
        this.connections = connections;
        this.update = update;
        this.unruly = unruly;
        this.born = dice.chance(0.5) ? Request.Update.CALLER_KEY : clients.history.highestEpoch;
    }

    void start(Runnable saved) {
        clients.owe(1);
        attempt(saved);
        if (unruly && dice.chance(0.15)) {
            // A copy that turns up at any time: beside the first, or after checkpoints and new owners.
            mayBeLogged = true;
            clients.world.timeline.after(dice.spread(MILLI / 10, 15 * SECOND), () -> send(_ -> {}));
        }
    }

    private void attempt(Runnable saved) {
        send(reply -> {
            mayBeLogged |= !(reply instanceof Reply.Refused);
            update.refused = !mayBeLogged && dice.chance(0.5);
            if (update.acknowledged()) saved.run();
            if (update.acknowledged() || update.refused || (reply instanceof Reply.Unknown && forgotten())) {
                finish();
                return;
            }
            connections.refresh();
            pauseNanos = Math.min(2 * pauseNanos, SECOND);
            clients.later(pauseNanos, () -> attempt(saved));
        });
    }

    private void send(Consumer<Reply> then) {
        Server server = unruly && dice.chance(0.1) ? clients.anyServer() : connections.ownerOf(update.key);
        long high = Tokens.number(update.token);
        connections.call(
                server, id -> new Request.Update(id, connections.cluster(), high, 1, born, update.body()), answer -> {
                    if (answer.reply() instanceof Reply.Saved saved) {
                        update.epoch = saved.stamp();
                        update.position = saved.position();
                        update.acknowledge(answer.arrivedAt(), clients.world.now());
                    }
                    if (answer.reply() instanceof Reply.Judged judged) {
                        update.epoch = judged.stamp();
                        update.position = judged.position();
                        update.applied = judged.applied();
                        update.acknowledge(answer.arrivedAt(), clients.world.now());
                        clients.history.sawEpoch(judged.epoch());
                    }
                    then.accept(answer.reply());
                });
    }

    private boolean forgotten() {
        long epoch = Math.max(
                clients.history.highestEpoch,
                Objects.requireNonNull(connections.map()).epoch());
        return born != Request.Update.CALLER_KEY && epoch - born >= Limits.REQUEST_ID_EPOCHS;
    }

    private void finish() {
        if (!finished) clients.owe(-1);
        finished = true;
    }
}
