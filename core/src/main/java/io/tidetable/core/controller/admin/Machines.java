package io.tidetable.core.controller.admin;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.tidetable.core.controller.placement.Planner;
import io.tidetable.core.spi.cluster.ControlLog;
import io.tidetable.core.spi.cluster.Peer;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** Works out how many lost machines the cluster survives, from where its voters and copies are. */
final class Machines {
    /** Whoever starts a cluster on loopback knows that it has one machine. */
    private static final Pattern LOOPBACK = Pattern.compile("localhost|127\\.[\\d.]+|\\[?[0:]+1]?");

    private static final int PROMISED_LOSSES = 2;

    private Machines() {}

    /**
     * What to tell an operator whose nodes share machines, if the cluster then survives fewer losses than it promises.
     *
     * @param fewestCopyHosts the least number of machines that have all copies of some partition
     */
    static Optional<String> shortage(List<Peer> members, Collection<String> voters, int fewestCopyHosts) {
        List<String> hosts = members.stream().map(Peer::host).distinct().toList();
        if (hosts.size() == members.size() || hosts.stream().allMatch(LOOPBACK.asMatchPredicate()))
            return Optional.empty();
        int fewestVoterHosts = fewestWithQuorum(members.stream()
                .filter(member -> voters.contains(member.name()))
                .toList());
        int fatal = Math.min(fewestVoterHosts, fewestCopyHosts);
        if (fatal > PROMISED_LOSSES) return Optional.empty();
        String cure = hosts.size() < Planner.MIN_NODES
                ? "The %d nodes run only on %s, and the promises need %d machines"
                        .formatted(members.size(), hosts, Planner.MIN_NODES)
                : "If that lasts, give each machine a domain of its own";
        return Optional.of("%s %s. That loss would stop the cluster, and can lose data if the disks are lost too. %s"
                .formatted(
                        fatal == 1 ? "one machine has" : "two machines have",
                        fatal == fewestVoterHosts ? "most of the voters" : "all copies of a partition",
                        cure));
    }

    /** Counts no further than it matters. */
    private static int fewestWithQuorum(List<Peer> voters) {
        List<Long> crowds = voters.stream().collect(groupingBy(Peer::host, counting())).values().stream()
                .sorted(Comparator.reverseOrder())
                .limit(PROMISED_LOSSES)
                .toList();
        long votes = 0;
        for (int machines = 1; machines <= crowds.size(); machines++) {
            votes += crowds.get(machines - 1);
            if (votes > ControlLog.VOTERS / 2) return machines;
        }
        return PROMISED_LOSSES + 1;
    }
}
