package io.tidetable.simulator.world;

import io.tidetable.core.message.Envelope;
import io.tidetable.core.message.Mail;
import io.tidetable.core.message.Message;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.cluster.TrafficClass;
import io.tidetable.simulator.time.Timeline;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Which machine's packets reach which. */
public final class Network {
    private record Path(Server from, Server to, TrafficClass trafficClass) {}

    /** Linux waits at least this long before it sends a packet again, and twice as long each further time. */
    private static final long RESEND_TIMEOUT_NANOS = 200 * Timeline.MILLI;

    /** The share of losses that a later packet reveals, so that they are mended in a round trip. See journal/sick-machines-simulated.md. */
    private static final double QUICKLY_MENDED_SHARE = 0.5;

    private final World world;
    private final int[][] cuts;
    private final Set<Channel> blocked = new LinkedHashSet<>();
    private final Map<Path, Long> delayNanos = new HashMap<>();
    private long mendedAt;
    private int cutCount;
    private double hiccupRate;
    private @Nullable Wire wire;

    Network(World world) {
        this.world = world;
        this.cuts = new int[world.setup.nodes()][world.setup.nodes()];
    }

    public boolean open(Server from, Server to) {
        return cuts[from.index][to.index] == 0;
    }

    public boolean connected(Server one, Server other) {
        return open(one, other) && open(other, one);
    }

    /** Cuts overlap: a direction is open again once each has been mended. */
    public void cut(Server from, Server to) {
        cuts[from.index][to.index]++;
        cutCount++;
    }

    public void mend(Server from, Server to) {
        cuts[from.index][to.index]--;
        cutCount--;
        mendedAt = world.now();
        retry();
    }

    /** From now on, the messages of that one connection take so much longer. */
    public void delay(Server from, Server to, TrafficClass trafficClass, long nanos) {
        delayNanos.put(new Path(from, to, trafficClass), nanos);
    }

    /** What slow links and lost packets add to one message. */
    long delayNanos(Server from, Server to, TrafficClass trafficClass) {
        long ofLink = delayNanos.isEmpty() ? 0 : delayNanos.getOrDefault(new Path(from, to, trafficClass), 0L);
        return ofLink + sicknessNanos(from, to);
    }

    /** The part of that which comes from the two machines, and so meets each of their connections. */
    long sicknessNanos(Server from, Server to) {
        return from.equals(to) ? 0 : outboundNanos(from) + inboundNanos(to);
    }

    /** What the machine's sickness adds to one message that it sends, whoever gets it. */
    public long outboundNanos(Server from) {
        return from.handicaps.sendDelayNanos + resendNanos(from.handicaps.packetLoss);
    }

    /** The same for a message that is sent to it. */
    public long inboundNanos(Server to) {
        return resendNanos(to.handicaps.packetLoss);
    }

    private long resendNanos(double loss) {
        if (loss == 0 || !world.dice.chance(loss)) return 0;
        long timeout = RESEND_TIMEOUT_NANOS;
        long nanos = world.dice.chance(QUICKLY_MENDED_SHARE)
                ? 2 * world.setup.delays().networkNanos()
                : timeout;
        for (; world.dice.chance(loss); timeout *= 2) nanos += timeout;
        return nanos;
    }

    /** Whether something is cut, and nothing has been mended since then. */
    public boolean cutSince(long nanos) {
        return cutCount > 0 && mendedAt < nanos;
    }

    /** How often a message, and so all behind it in its traffic class, waits for retransmissions. */
    public void setHiccupRate(double hiccupRate) {
        this.hiccupRate = hiccupRate;
    }

    /** From now on messages are counted as packets, and take the processors' time. */
    public Wire chargeForPackets(Wire.Costs costs) {
        Wire charging = new Wire(world, costs);
        wire = charging;
        return charging;
    }

    boolean chargesForPackets() {
        return wire != null;
    }

    /** Runs the rest of a message's way, at once if packets are free. */
    void charge(Server from, Server to, TrafficClass trafficClass, Envelope envelope, Runnable then) {
        if (wire == null || from.equals(to)) then.run();
        else wire.carry(from, to, trafficClass, Envelope.CODEC.size(envelope), then);
    }

    long latency(TrafficClass trafficClass) {
        if (hiccupRate > 0 && world.dice.chance(hiccupRate))
            return world.dice.spread(20 * Timeline.MILLI, 600 * Timeline.MILLI);
        return world.dice.around(world.setup.delays().networkNanos() << trafficClass.ordinal());
    }

    /** What the receiver gets. */
    Envelope launch(Server from, Server to, Envelope envelope) {
        for (Watcher watcher : world.watchers) {
            watcher.carried(from, to, envelope.message());
            watcher.sent(from, to, envelope.message());
            watcher.sentIn(from, envelope.format());
        }
        if (envelope.message() instanceof Mail mail) showContents(from, to, mail);
        if (from.equals(to)) return envelope;
        return world.setup.encoded() ? Envelope.CODEC.decode(Envelope.CODEC.encode(envelope)) : envelope;
    }

    private void showContents(Server from, Server to, Mail mail) {
        switch (mail) {
            case Mail.ToRow row -> {
                for (Mail.Addressee addressee : row.addressees())
                    for (int place : addressee.items())
                        show(from, addressee.member(), row.items().get(place).message());
            }
            case Mail.Down down
            when from.name.equals(down.route().controller().name()) ->
                down.items().forEach(item -> world.watchers.forEach(watcher -> watcher.sent(from, to, item.message())));
            case Mail.Up up -> show(from, up.controller(), up.letter().message());
            case Mail.Down _, Mail.FromRow _ -> {}
        }
    }

    private void show(Server from, Peer to, Message message) {
        for (Watcher watcher : world.watchers) watcher.sent(from, world.serverAt(to.address()), message);
    }

    void block(Channel channel) {
        blocked.add(channel);
    }

    /** Channels that were held up try again, each after a time of its own, as TCP's retransmissions do. */
    void retry() {
        for (Channel channel : blocked) channel.pumpAfter(world.dice.retransmission());
        blocked.clear();
    }
}
