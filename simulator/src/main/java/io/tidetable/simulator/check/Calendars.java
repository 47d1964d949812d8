package io.tidetable.simulator.check;

import io.tidetable.core.message.ToController;
import io.tidetable.simulator.world.Server;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/** What each controller has been told of the members' calendars, in the answers to its last tick. */
final class Calendars {
    private record Answers(long tick, List<Long> wallMillis) {}

    private final Map<Server, Answers> byController = new HashMap<>();

    void ticked(Server controller, long tick) {
        byController.merge(
                controller, new Answers(tick, new ArrayList<>()), (known, next) -> known.tick == tick ? known : next);
    }

    void reported(Server controller, ToController.Report report) {
        Answers answers = byController.get(controller);
        if (answers != null && answers.tick == report.tick())
            answers.wallMillis.add(report.clocks().wallMillis());
    }

    /** The time that most of those calendars have reached, if a majority of so many members has answered. */
    OptionalLong reachedMillis(Server controller, int members) {
        Answers answers = byController.get(controller);
        if (answers == null || answers.wallMillis.size() <= members / 2) return OptionalLong.empty();
        return answers.wallMillis.stream()
                .mapToLong(Long::longValue)
                .sorted()
                .skip((answers.wallMillis.size() - 1) / 2)
                .findFirst();
    }
}
