package io.tidetable.simulator.check;

import static io.tidetable.simulator.time.Timeline.MILLI;

import io.tidetable.core.message.Message;
import io.tidetable.core.message.ToLog;
import io.tidetable.core.wal.copy.LogCopies;
import io.tidetable.simulator.job.Tokens;
import io.tidetable.simulator.time.Show;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.World;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A node that has had no path to a majority of the voters for longer than its lease refuses every new write. */
public final class P7Majority implements Invariant {
    private static final long LEASE_NANOS = 1200 * MILLI;
    private static final long LOOK_EVERY_NANOS = 50 * MILLI;

    private final World world;
    private final long[] cutOffNanos;
    private final BitSet seenTokens = new BitSet();
    private final Set<Long> mustRefuse = new HashSet<>();
    private final Set<Long> mustNotLog = new HashSet<>();

    public P7Majority(World world) {
        this.world = world;
        this.cutOffNanos = new long[world.servers.size()];
        world.timeline.every(LOOK_EVERY_NANOS, this::look);
    }

    @Override
    public void arrived(Server server, Request request) {
        List<Integer> tokens = Tokens.of(request);
        boolean allNew = !tokens.isEmpty() && tokens.stream().noneMatch(seenTokens::get);
        tokens.forEach(seenTokens::set);
        if (!allNew || !leaseOver(server)) return;
        mustRefuse.add(request.id());
        if (request instanceof Request.Update update) mustNotLog.add(update.requestHigh());
    }

    /** An update that is logged can never be refused, even if it is never answered either. */
    @Override
    public void sent(Server from, Server to, Message message) {
        if (mustNotLog.isEmpty() || !(message instanceof ToLog.Append append)) return;
        for (ToLog.Appended appended : LogCopies.entriesOf(append)) {
            boolean forbidden = mustNotLog.remove(appended.entry().requestHigh()) && leaseOver(from);
            require(!forbidden, () -> from + " is cut off, but logged a new update");
        }
    }

    @Override
    public void answered(Server server, Request request, Reply reply) {
        if (request instanceof Request.Update update) mustNotLog.remove(update.requestHigh());
        // A node whose thread was held up may get to the request only after the cut has been mended.
        if (!mustRefuse.remove(request.id()) || !leaseOver(server)) return;
        world.trace.count("writes to a minority", 1);
        require(reply instanceof Reply.Refused, () -> server + " is cut off, but answered " + Show.of(reply));
    }

    private boolean leaseOver(Server server) {
        return cutOffNanos[server.index] > LEASE_NANOS && stillCutOff(server);
    }

    private void look() {
        for (Server server : world.servers) {
            cutOffNanos[server.index] = stillCutOff(server) ? cutOffNanos[server.index] + LOOK_EVERY_NANOS : 0;
        }
    }

    /** A link that was mended for an instant between two looks may have carried a new lease. */
    private boolean stillCutOff(Server server) {
        return world.network.cutSince(world.now() - LOOK_EVERY_NANOS) && !reachesMajority(server);
    }

    private boolean reachesMajority(Server server) {
        List<Server> reached = new ArrayList<>(List.of(server));
        for (int next = 0; next < reached.size(); next++) {
            Server from = reached.get(next);
            for (Server to : world.servers) {
                if (!reached.contains(to) && (world.network.open(from, to) || world.network.open(to, from)))
                    reached.add(to);
            }
        }
        List<Server> voters = world.control.voters();
        return voters.stream().filter(reached::contains).count() > voters.size() / 2;
    }
}
