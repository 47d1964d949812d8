package io.tidetable.bench.scenario;

import io.tidetable.bench.Bench;
import io.tidetable.bench.Stage;
import io.tidetable.tools.settings.Settings;
import java.io.IOException;

/**
 * A benchmark with something going on. Its flags can all be overridden.
 *
 * @param load flags of {@code bench}
 * @param settings flags of {@code cluster start}
 * @param arrange what is done between starting the cluster and driving it; it loads the rows
 */
public record Scenario(
        String name, String summary, int nodes, Settings load, Settings settings, Arrange arrange, Act act) {
    @FunctionalInterface
    public interface Arrange {
        void arrange(ScratchCluster scratch, Bench bench) throws IOException, InterruptedException;
    }

    @FunctionalInterface
    public interface Act {
        void act(Stage stage, ScratchCluster scratch) throws IOException, InterruptedException;
    }

    /** A minute of a quarter of Tidewater on five nodes, after a warm-up that lets their compilers finish. */
    static Scenario of(String name, String summary) {
        Settings load = Settings.NONE.with("scale", 0.25).with("warmup", 40).with("seconds", 60);
        return new Scenario(name, summary, 5, load, Settings.NONE, (_, bench) -> bench.preload(), (_, _) -> {});
    }

    Scenario onNodes(int count) {
        return new Scenario(name, summary, count, load, settings, arrange, act);
    }

    Scenario withLoad(String flag, Object value) {
        return new Scenario(name, summary, nodes, load.with(flag, value), settings, arrange, act);
    }

    Scenario withFaults() {
        return withLoad("faults", true);
    }

    Scenario withSetting(String flag, Object value) {
        return new Scenario(name, summary, nodes, load, settings.with(flag, value), arrange, act);
    }

    Scenario arranged(Arrange steps) {
        return new Scenario(name, summary, nodes, load, settings, steps, act);
    }

    Scenario acting(Act steps) {
        return new Scenario(name, summary, nodes, load, settings, arrange, steps);
    }
}
