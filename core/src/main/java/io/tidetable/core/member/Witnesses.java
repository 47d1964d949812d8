package io.tidetable.core.member;

import io.tidetable.core.message.ToMember;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.cluster.TrafficClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * R16: gets other nodes to vouch for this one while it answers reads that have no token. If all nodes but one know a decision, one of
 * any two knows it. So this node is current once it has caught up with what a witness knows. See journal/witnesses.md.
 */
public final class Witnesses {
    /** Four requests fit in one vouch, so a silent witness or a late task leaves no gap. */
    public static final Duration PERIOD = Vouches.LENGTH.dividedBy(4);

    private static final int NEIGHBOURS = 3;

    /** Witnesses are asked for this long after the last read that needed one. The next such read waits for one round trip. */
    private static final Duration KEPT = Duration.ofSeconds(10);

    /** A vouch that counts once this node's readers are served by that version. */
    private record Offer(long version, long untilNanos) {}

    private final Context context;
    private final ClusterState state;
    private final List<Offer> offers = new ArrayList<>();
    private volatile long untilNanos;
    private volatile boolean needed;
    private long neededNanos;
    private boolean asking;
    private long servedVersion;
    private int turn;
    private List<Peer> neighbours = List.of();
    private long neighboursVersion = -1;
    private Runnable onVouch = () -> {};

    Witnesses(Context context) {
        this.context = context;
        state = context.state();
        untilNanos = context.now();
    }

    /** Any thread. */
    long untilNanos() {
        return untilNanos;
    }

    public void onVouch(Runnable listener) {
        onVouch = listener;
    }

    /** Call with each read, or batch of reads, that needs a witness. Any thread. */
    public void keepAsking() {
        if (!needed) needed = true;
    }

    /** Call when a read waits for a witness. */
    public void startAsking() {
        needed = true;
        if (asking) return;
        asking = true;
        askInTurn();
    }

    private void askInTurn() {
        if (needed) neededNanos = context.now();
        needed = false;
        asking = context.now() - neededNanos < KEPT.toNanos();
        if (!asking) return;
        List<Peer> near = neighbours();
        if (context.now() < untilNanos && !near.isEmpty()) ask(near.get(Math.floorMod(turn++, near.size())));
        else askAllIfLapsed();
        context.host().after(PERIOD.toNanos(), this::askInTurn);
    }

    /** The controller's node is among them, since a node with a lease reaches at least that one. */
    void askAllIfLapsed() {
        if (!asking || context.now() < untilNanos) return;
        Stream.concat(neighbours().stream(), Stream.of(state.controller()))
                .distinct()
                .forEach(this::ask);
    }

    private void ask(Peer witness) {
        if (witness.equals(context.self())) return;
        context.send(witness, TrafficClass.PROMPT, new ToMember.AskToVouch(context.now()));
    }

    /** The next members by name that give rows. */
    private List<Peer> neighbours() {
        if (neighboursVersion == state.version()) return neighbours;
        neighboursVersion = state.version();
        neighbours = context.nextMembers(state::givesRows, NEIGHBOURS);
        return neighbours;
    }

    public void vouched(ToMember.Vouch vouch) {
        offers.add(new Offer(vouch.version(), vouch.askedNanos() + vouch.lengthNanos()));
        takeOffers();
    }

    /** Call once readers are served by the present state. */
    void caughtUp() {
        servedVersion = state.version();
        takeOffers();
    }

    private void takeOffers() {
        if (offers.isEmpty()) return;
        for (Offer offer : offers)
            if (offer.version <= servedVersion) untilNanos = Math.max(untilNanos, offer.untilNanos);
        long pastNanos = Math.max(untilNanos, context.now());
        offers.removeIf(offer -> offer.untilNanos <= pastNanos);
        onVouch.run();
    }
}
