package io.tidetable.core.controller.admin;

import io.tidetable.core.controller.placement.Planner;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** Counts the machines that nodes run on. Nodes whose addresses have the same host are on one machine. */
final class Machines {
    /** Whoever starts a cluster on loopback knows that it has one machine. */
    private static final Pattern LOOPBACK = Pattern.compile("localhost|127\\.[\\d.]+|\\[?[0:]+1]?");

    private Machines() {}

    /** What to tell an operator whose nodes share machines, if the machines are then too few for the promises. */
    static Optional<String> shortage(List<String> addresses) {
        List<String> hosts = addresses.stream().map(Machines::hostOf).distinct().toList();
        if (hosts.size() == addresses.size()
                || hosts.size() >= Planner.MIN_NODES
                || hosts.stream().allMatch(LOOPBACK.asMatchPredicate())) return Optional.empty();
        String danger = hosts.size() < 3
                ? "Copies of one partition share a machine, so one lost machine can stop the cluster or lose data"
                : "Two lost machines can stop the cluster";
        return Optional.of("the %d nodes run only on the machines %s, and the promises need %d machines. %s"
                .formatted(addresses.size(), hosts, Planner.MIN_NODES, danger));
    }

    private static String hostOf(String address) {
        int port = address.lastIndexOf(':');
        return port < 0 ? address : address.substring(0, port);
    }
}
