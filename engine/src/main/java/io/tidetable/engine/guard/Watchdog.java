package io.tidetable.engine.guard;

import io.tidetable.core.spi.engine.StageWork;
import io.tidetable.engine.plan.Plan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * What an engine's user code does: how much work, where it hangs, and which stages were seen not to be deterministic. Each heartbeat
 * asks, and takes no lock, because a worker that held the lock could be off its core for long.
 */
public final class Watchdog {
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    public final int checkEvery;

    private final Set<Activity> running = ConcurrentHashMap.newKeySet();
    private final Map<String, String> unrepeatable = new ConcurrentSkipListMap<>();
    private final Map<String, StageWork> untaken = new ConcurrentSkipListMap<>();
    private int version;

    /** @param checkEvery one in how many records is folded twice */
    public Watchdog(int checkEvery) {
        this.checkEvery = checkEvery;
    }

    public List<String> problems() {
        List<String> problems = new ArrayList<>(unrepeatable.values());
        for (Activity activity : running) {
            Duration stalled = activity.stalledFor();
            if (stalled.compareTo(PATIENCE) >= 0)
                problems.add("user code has been stuck for " + stalled.toSeconds() + " s in " + activity.describe());
        }
        return problems;
    }

    public long stuckNanos() {
        long now = System.nanoTime();
        return running.stream()
                .mapToLong(activity -> activity.stuckNanos(now))
                .max()
                .orElse(0);
    }

    public void watch(Activity activity) {
        running.add(activity);
    }

    public void forget(Activity activity) {
        activity.rest();
        running.remove(activity);
        activity.counts.drainTo(this::add);
    }

    /** A replaced job's last work is dropped, so that its failures are not held against its successor. */
    private void add(StageWork work) {
        untaken.merge(
                work.stage(),
                work,
                (a, b) -> a.jobVersion() == b.jobVersion() ? a.plus(b) : a.jobVersion() > b.jobVersion() ? a : b);
    }

    public List<StageWork> takeStageWork() {
        return List.copyOf(untaken.keySet()).stream()
                .map(untaken::remove)
                .filter(Objects::nonNull)
                .toList();
    }

    /** A deploy clears what was found in the job before. */
    public synchronized void nowRunning(int version) {
        if (version != this.version) unrepeatable.clear();
        this.version = version;
    }

    public synchronized void notDeterministic(int version, String where, Plan.Stage stage, long epoch) {
        if (version == this.version)
            unrepeatable.putIfAbsent(
                    stage.name(),
                    "user code is not deterministic: " + where + " gave two results for one record in epoch " + epoch);
    }
}
