package io.tidetable.gateway;

import io.tidetable.wire.Status;
import io.tidetable.wire.jobs.JobDirectory;
import io.tidetable.wire.jobs.JobStatus;
import io.tidetable.wire.upgrade.Release;
import io.tidetable.wire.view.JobView;
import io.tidetable.wire.view.TopicProgress;
import java.util.List;

/** Status reports for a fake node. */
public final class Statuses {
    private Statuses() {}

    public static Status healthy(String address) {
        return of(address, List.of(), "v1");
    }

    public static Status of(String address, List<String> problems, String hotKey) {
        Status.NodeLoad load = new Status.NodeLoad(
                10,
                2048,
                4096,
                0,
                1500,
                3,
                999,
                60_000,
                0,
                List.of(new Status.TableSize("viewers", 5, 1024)),
                new Status.Spill(7, 3 << 20, 4 << 20, 9, 2));
        return new Status(
                "2a",
                problems.isEmpty(),
                true,
                "n0",
                7,
                250,
                500,
                1,
                problems,
                List.of(),
                new Status.Partitions(2, 0, 1, 0, 1500),
                List.of(
                        new Status.NodeStatus("n0", address, "up", true, "a", 1, 2, 0, load, true, "0.9.0"),
                        new Status.NodeStatus("n1", "127.0.0.1:1", "down", true, "b", 1, 0, 2, load, false, "")),
                List.of(0, -1),
                List.of(new Status.EpochTiming(7, System.currentTimeMillis(), 100, 5, 10, 200, 30)),
                List.of(new Status.HotKey("viewers", hotKey, 30, 0.3)),
                new Status.Counters(7, 1, 100, 5, 0, 0, 0, 0, 0, 0),
                new JobView(
                        List.of(
                                new JobView.Stage("by_viewer", 100, 1500, 0, false),
                                new JobView.Stage(hotKey, 20, 1, 20, !problems.isEmpty())),
                        List.of(
                                new TopicProgress(
                                        "events", "clicks", 750, 0, TopicProgress.Backfill.of(2, 250, 750, 50)),
                                new TopicProgress("events", hotKey, 3, 40, TopicProgress.Backfill.NONE)),
                        new JobView.Reads(1200, 250, 2500),
                        List.of(new JobView.Watermark("events", 1_750_000_000_000L, 0))),
                Release.CURRENT,
                List.of(),
                0,
                List.of(new JobStatus(JobDirectory.MAIN, 1, JobStatus.RUNNING, 7, false, List.of("viewers"))),
                problems.isEmpty(),
                new Status.Upgrade(Release.CURRENT, false, ""));
    }
}
