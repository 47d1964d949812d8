package io.tidetable.consensus.voters;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The answers to one round of calls, by the address that was called. */
record Census(Map<String, Report> answers) {
    Collection<Report> reports() {
        return answers.values();
    }

    /** Leaves out the nodes of other clusters, whose word counts for nothing. */
    Census within(long cluster) {
        return without(report -> report.cluster() != 0 && report.cluster() != cluster);
    }

    /** As if those nodes had not answered. */
    Census without(Predicate<Report> ignored) {
        Map<String, Report> rest = new TreeMap<>(answers);
        rest.values().removeIf(ignored);
        return new Census(rest);
    }

    /** The answer of the voter's machine, which may have restarted at another address. */
    Optional<Report> of(Voter voter) {
        return Stream.concat(Stream.ofNullable(answers.get(voter.address())), reports().stream())
                .filter(report -> report.self().node().equals(voter.node()))
                .findFirst();
    }

    /** Whether the voter's machine has said that it has stopped being that voter. Silence proves nothing. */
    boolean gone(Voter voter) {
        return of(voter).filter(report -> report.self().id() != voter.id()).isPresent();
    }

    boolean votes(Voter voter) {
        return of(voter)
                .filter(report -> report.self().id() == voter.id() && report.phase() == Phase.VOTING)
                .isPresent();
    }

    Optional<Report> leader() {
        return reports().stream().filter(Report::leading).findAny();
    }

    /** The cluster that a majority of these addresses belong to, or 0. */
    long clusterOf(List<String> founders) {
        List<Long> clusters = founders.stream()
                .flatMap(address -> Stream.ofNullable(answers.get(address)))
                .map(Report::cluster)
                .toList();
        return clusters.stream()
                .filter(cluster -> Collections.frequency(clusters, cluster) >= VoterSet.MAJORITY)
                .findAny()
                .orElse(0L);
    }
}
