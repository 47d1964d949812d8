package io.tidetable.simulator.client;

import io.tidetable.core.spi.engine.Lookups;
import io.tidetable.simulator.check.Invariant;
import io.tidetable.simulator.job.History;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.time.Dice;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.World;
import io.tidetable.wire.frame.ReadFrames;
import io.tidetable.wire.frame.RowFrames;
import java.util.List;

/** What all clients share: the history that they write, the keys that they use, and the state of their network. */
public final class Clients {
    public final History history = new History();
    final World world;
    final ReadFrames frames = new ReadFrames();
    final Lookups lookups = new Lookups(frames, new RowFrames());
    final Dice dice;
    final List<Invariant> invariants;
    /** Whether producers use the key that is to be erased. */
    boolean namesErasable;

    private final int keysPerTable;
    private long requests;
    private double lossRate;
    private long moveNanos;
    private boolean writing = true;
    private int unfinished;

    public Clients(World world, List<Invariant> invariants) {
        this.world = world;
        this.dice = world.dice;
        this.invariants = invariants;
        this.keysPerTable = (int) dice.spread(2, 30);
    }

    /** @param unruly whether clients also hedge, resend for no reason and ask the wrong node */
    public void start(boolean unruly) {
        for (int i = dice.between(1, 3); i > 0; i--) {
            new Producer(this, "s" + i, unruly, false).start();
            if (unruly && dice.chance(0.4)) new Producer(this, "r" + i, false, true).start();
        }
        for (int i = dice.between(2, 3); i > 0; i--) new Session(this, unruly).start();
    }

    public void startPool() {
        new Pool(this).start();
    }

    /** So many producers with progress reports and without, and one session. */
    public void startProducers(int reporting, int plain) {
        for (int i = reporting; i > 0; i--) new Producer(this, "s" + i, false, true).start();
        for (int i = plain; i > 0; i--) new Producer(this, "p" + i, false, false).start();
        new Session(this, false).start();
    }

    /** How long a reporting producer takes to reach another node, once it knows that it has lost its own. */
    public void setMoveNanos(long moveNanos) {
        this.moveNanos = moveNanos;
    }

    long moveNanos() {
        return moveNanos;
    }

    /** How often a request or its reply is lost or comes very late. */
    public void setLossRate(double lossRate) {
        this.lossRate = lossRate;
    }

    /** No new writes start. Those under way are seen through. */
    public void stop() {
        writing = false;
    }

    public int unfinished() {
        return unfinished;
    }

    boolean active() {
        return writing;
    }

    boolean mishap() {
        return dice.chance(lossRate);
    }

    void owe(int writes) {
        unfinished += writes;
    }

    long nextRequestId() {
        return ++requests;
    }

    Ledger.Key anyKey(int table) {
        return new Ledger.Key(table, (table == Ledger.ACCOUNTS ? "a" : "t") + dice.between(1, keysPerTable));
    }

    Ledger.Key anyKey() {
        return anyKey(dice.between(Ledger.ACCOUNTS, Ledger.TARGETS));
    }

    /** The model counts dead letters, so none may need erasing. */
    Ledger.Key targetFor(long amount) {
        return namesErasable && amount != Ledger.THROWS && dice.chance(0.2) ? Eraser.KEY : anyKey(Ledger.TARGETS);
    }

    Server anyServer() {
        return dice.pick(world.servers);
    }

    void later(long typicalNanos, Runnable action) {
        world.timeline.after(dice.around(typicalNanos), action);
    }
}
