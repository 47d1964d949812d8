package io.tidetable.simulator.weather;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * What holds throughout a measurement, whatever its faults.
 *
 * @param recordMillis for how long, on average, a failover's record holds each protocol thread; real nodes took 30 to 175 ms
 * @param stallPercent the share of time for which each host stalls, 30 to 50 ms at a time; 4 is a quiet fleet, and 12 a noisy one
 * @param moveMillis how much longer a producer takes to move to another node
 * @param producers how many producers give progress reports
 * @param plainSenders how many producers give no progress reports, beside those that do
 * @param workMillis the typical time of a worker's task, which sets how busy the cluster is
 * @param hopMicros the typical time of a message between two nodes
 */
public record Climate(
        int seed,
        int partitionsPerNode,
        int recordMillis,
        int stallPercent,
        int moveMillis,
        int producers,
        int plainSenders,
        int workMillis,
        int hopMicros) {

    /** @param settings each as NAME=NUMBER; the others keep their defaults */
    public static Climate of(List<String> settings) {
        Map<String, Integer> given = new HashMap<>();
        for (String setting : settings) {
            if (!setting.matches("[a-z]+=[0-9]{1,9}"))
                throw new IllegalArgumentException("'" + setting + "' is not NAME=NUMBER");
            String[] parts = setting.split("=", 2);
            given.put(parts[0], Integer.parseInt(parts[1]));
        }
        var climate = new Climate(
                Objects.requireNonNullElse(given.remove("seed"), 1),
                Objects.requireNonNullElse(given.remove("partitions"), 14),
                Objects.requireNonNullElse(given.remove("record"), 80),
                Objects.requireNonNullElse(given.remove("stalls"), 0),
                Objects.requireNonNullElse(given.remove("move"), 0),
                Objects.requireNonNullElse(given.remove("producers"), 8),
                Objects.requireNonNullElse(given.remove("plain"), 0),
                Objects.requireNonNullElse(given.remove("work"), 8),
                Objects.requireNonNullElse(given.remove("hop"), 500));
        if (!given.isEmpty()) throw new IllegalArgumentException("there is no setting " + given.keySet());
        if (climate.partitionsPerNode == 0) throw new IllegalArgumentException("partitions must be at least 1");
        if (climate.stallPercent > 50) throw new IllegalArgumentException("stalls must be at most 50");
        return climate;
    }
}
