package io.tidetable.bench.measure;

import io.tidetable.wire.Usage;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;

/**
 * What the measured seconds cost the nodes that ran throughout. The counts hardly depend on the host, unlike the times.
 *
 * @param threads the busiest first
 * @param machineCores all that kept the nodes' machines busy, other programs included
 * @param packetsPerS TCP segments sent by the nodes' machines, so with the load's if it runs there too
 * @param mostResidentBytes of one node, at the end
 */
public record Costs(
        double cores,
        double machineCores,
        List<Threads> threads,
        double packetsPerS,
        double retransmissionsPerS,
        double allocatedBytesPerS,
        double diskBytesPerS,
        long mostResidentBytes) {
    public static final Costs NONE = new Costs(0, 0, List.of(), 0, 0, 0, 0, 0);

    /** All nodes' threads that have one job. */
    public record Threads(String job, double userCores, double kernelCores, double wakeUpsPerS) {
        public double cores() {
            return userCores + kernelCores;
        }
    }

    /** One node's usage at the start and at the end. */
    public record Span(Usage first, Usage last) {}

    public static Costs of(List<Span> nodes, double seconds) {
        Map<String, Span> machines = new HashMap<>();
        nodes.forEach(node -> machines.put(node.last.machine(), node));
        List<Span> oneAMachine = List.copyOf(machines.values());
        List<Threads> threads = nodes.stream()
                .flatMap(node -> node.last.threads().stream())
                .map(Usage.Threads::job)
                .distinct()
                .map(job -> new Threads(
                        job,
                        growth(nodes, ofJob(job, Usage.Threads::userMillis)) / seconds / 1000,
                        growth(nodes, ofJob(job, Usage.Threads::kernelMillis)) / seconds / 1000,
                        growth(nodes, ofJob(job, Usage.Threads::wakeUps)) / seconds))
                .filter(job -> job.cores() > 0)
                .sorted(Comparator.comparingDouble(Threads::cores).reversed())
                .toList();
        return new Costs(
                threads.stream().mapToDouble(Threads::cores).sum(),
                growth(oneAMachine, Usage::machineBusyMillis) / seconds / 1000,
                threads,
                growth(oneAMachine, Usage::packets) / seconds,
                growth(oneAMachine, Usage::retransmissions) / seconds,
                growth(nodes, Usage::allocatedBytes) / seconds,
                growth(nodes, Usage::diskBytes) / seconds,
                nodes.stream()
                        .mapToLong(node -> node.last.residentBytes())
                        .max()
                        .orElse(0));
    }

    private static ToLongFunction<Usage> ofJob(String job, ToLongFunction<Usage.Threads> counter) {
        return usage -> usage.threads().stream()
                .filter(threads -> Objects.equals(threads.job(), job))
                .mapToLong(counter)
                .sum();
    }

    /** A counter falls when a thread ends or a node restarts, and that node's part is then left out. */
    private static double growth(List<Span> nodes, ToLongFunction<Usage> counter) {
        return (double) nodes.stream()
                .mapToLong(node -> Math.max(0, counter.applyAsLong(node.last) - counter.applyAsLong(node.first)))
                .sum();
    }
}
