package io.tidetable.bench;

import io.tidetable.bench.drive.Threads;
import io.tidetable.client.ClientOptions;
import io.tidetable.client.Tidetable;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The command-line options for loads beside Tidewater's. Their figures are the report's notes, and a wrong answer fails the run. */
public final class SideLoads {
    @Option(
            names = "--conditional-updates",
            paramLabel = "RATE",
            description = "Also sends so many conditional updates a second, in pairs of which one must win.")
    private double conditionalUpdates;

    @Option(
            names = "--timers",
            paramLabel = "RATE",
            description = "Also has so many timers fire a second. It needs the job that bench/timers builds.")
    private double timers;

    @Option(names = "--pending-timers", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    private int pendingTimers = 1_000_000;

    /** Loads what they start from, and gives a script that plays them beside the other. */
    public Script addTo(Script other, ClientOptions options) {
        if (!(conditionalUpdates >= 0 && timers >= 0)) throw new IllegalArgumentException("a rate must be 0 or more");
        List<Script> scripts = new ArrayList<>(List.of(other));
        if (conditionalUpdates > 0) scripts.add(new Races(options, conditionalUpdates));
        if (timers > 0) {
            Alarms alarms = new Alarms(timers, pendingTimers);
            try (Tidetable client = Tidetable.connect(options)) {
                alarms.preload(client);
            }
            scripts.add(alarms);
        }
        return scripts.size() == 1
                ? other
                : stage -> Threads.all(scripts.stream()
                        .map(script -> Bench.playing(script, stage))
                        .toList());
    }
}
