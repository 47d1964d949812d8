package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;

import io.tidetable.core.message.Mail;
import io.tidetable.core.message.Message;
import io.tidetable.core.message.ToMember;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Watcher;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Fifteen nodes under a steady load. It notes which deputies serve whom. */
abstract class DeputiesScript extends Script {
    static final int NODES = 15;

    /** The members to which the controller has sent mail directly. */
    final Set<Server> bypassed = new HashSet<>();

    /** For each member, the versions that decisions have brought it to, in order of arrival. */
    final Map<Server, List<Long>> versions = new HashMap<>();

    private final Map<Server, List<Server>> deputies = new HashMap<>();

    DeputiesScript(int intervalMillis, int deputiesAbove) {
        super(
                Mode.FAULTS,
                setup(NODES, 2 * NODES, 2, false).withInterval(intervalMillis).withDeputiesAbove(deputiesAbove));
        world.watch(new Watcher() {
            @Override
            public void carried(Server from, Server to, Message message) {
                if (message instanceof Mail.ToRow row) note(row);
                if (message instanceof Mail.Down down
                        && from.runs(down.route().controller())
                        && down.route().deputies().isEmpty()) bypassed.add(to);
            }

            @Override
            public void received(Server to, Message message) {
                if (message instanceof ToMember.Decided decided)
                    versions.computeIfAbsent(to, _ -> new ArrayList<>())
                            .add(decided.proposal().baseVersion() + 1);
            }
        });
    }

    private void note(Mail.ToRow row) {
        List<Server> two = row.route().deputies().stream()
                .map(deputy -> world.serverAt(deputy.address()))
                .toList();
        row.addressees()
                .forEach(each -> deputies.put(world.serverAt(each.member().address()), two));
    }

    void load() {
        var stream = new StreamId(move(0).source(), move(0).stream());
        world.timeline.every(
                100 * MILLI,
                () -> world.control
                        .leader()
                        .filter(Server::ready)
                        .ifPresent(controller ->
                                ask(controller, move(state.stream(stream).next()))));
        // A node's first seconds allow it a longer silence.
        world.timeline.runFor(8 * SECOND);
        bypassed.clear();
        versions.clear();
    }

    /** Those that were last given mail for it. */
    List<Server> deputiesOf(Server member) {
        return deputies.getOrDefault(member, List.of());
    }

    List<Server> others(List<Server> excepted) {
        return world.servers.stream()
                .filter(server -> !excepted.contains(server))
                .toList();
    }
}
