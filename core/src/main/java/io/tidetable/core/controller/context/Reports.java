package io.tidetable.core.controller.context;

import io.tidetable.core.message.ToController;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.core.spi.cluster.Peer;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** The members' answers to one tick, and when the {@code EpochCoordinator} has waited long enough for them. */
public final class Reports {
    /**
     * A member that reports more than an interval over this number later than the majority is left to the next epoch.
     * Without its report the epoch makes no read fresh, so it is waited for while any slack is left.
     */
    private static final int GRACE_DIVISOR = 2;

    private final LeaderContext context;
    private final ClusterState state;
    private final Runnable wake;
    private final Map<Peer, ToController.Report> reports = new LinkedHashMap<>();
    private Set<Peer> asked = Set.of();
    private List<Peer> leftOut = List.of();
    private long tickNanos;
    private long closingNanos;

    public Reports(LeaderContext context, Runnable wake) {
        this.context = context;
        this.state = context.state();
        this.wake = wake;
    }

    /** @param needed the participants whose reports the epoch needs. The others are asked only to make up a majority of calendars. */
    public void ticked(long now, Predicate<Peer> needed) {
        List<Peer> all = state.participants().stream().map(Member::peer).toList();
        List<Peer> some = all.stream().filter(needed).toList();
        asked = new LinkedHashSet<>(some.size() > all.size() / 2 ? some : all);
        reports.clear();
        tickNanos = now;
        closingNanos = now + 2 * state.intervalNanos();
    }

    public Set<Peer> asked() {
        return asked;
    }

    public void add(Peer from, ToController.Report report) {
        reports.put(from, report);
        if (reports.size() != state.participants().size() / 2 + 1) return;
        closingNanos = context.now() + state.intervalNanos() / GRACE_DIVISOR;
        context.after(state.intervalNanos() / GRACE_DIVISOR, wake);
    }

    /**
     * A late owner is waited for until it would have been fenced: the epoch cannot end without that owner, and without
     * its report would make no read fresh.
     * Another late member is left to the next epoch, but not twice in a row, or its input would never get in. Nor is
     * it left behind for an epoch that has nothing else to do.
     */
    public boolean suffice(long now) {
        if (fromAll()) return true;
        if (now < closingNanos) return false;
        long lateNanos = now - tickNanos - state.intervalNanos();
        if (!state.layout().owners().stream().allMatch(reports::containsKey))
            return lateNanos >= context.tuning().suspectAfter().toNanos();
        if (lateNanos >= 0) return true;
        return leftOut.stream().allMatch(peer -> reports.containsKey(peer) || !state.isMember(peer))
                && reports.values().stream()
                        .anyMatch(report ->
                                report.hasUpdates() || !report.input().ranges().isEmpty());
    }

    /** Notes whom the epoch goes without, so that the next one waits for them. */
    public void close() {
        leftOut = asked.stream().filter(peer -> !reports.containsKey(peer)).toList();
    }

    public boolean wasLeftOut(Peer member) {
        return leftOut.contains(member);
    }

    /** In order of arrival. */
    public Map<Peer, ToController.Report> byMember() {
        return reports;
    }

    public boolean fromAll() {
        return reports.size() == asked.size();
    }

    public boolean fromMajority() {
        return reports.size() > state.participants().size() / 2;
    }

    /** The members that are at their memory limit. */
    public List<String> full() {
        return namesOf(ToController.Memory::full);
    }

    public List<String> checkpointsBehind() {
        return namesOf(ToController.Memory::checkpointsBehind);
    }

    private List<String> namesOf(Predicate<ToController.Memory> test) {
        return reports.entrySet().stream()
                .filter(entry -> test.test(entry.getValue().memory()))
                .map(entry -> entry.getKey().name())
                .toList();
    }

    /** The lower median of the members' calendars, so that a few that are wrong count for nothing. */
    public long wallMillis() {
        long[] clocks = reports.values().stream()
                .mapToLong(report -> report.clocks().wallMillis())
                .sorted()
                .toArray();
        return clocks[(clocks.length - 1) / 2];
    }

    /** The time since the last commit, by the stopwatch that was set last. Without any, the longest that a member has waited. */
    public long sinceCommitNanos() {
        return reports.values().stream()
                .map(ToController.Report::clocks)
                .max(Comparator.comparingLong(ToController.Clocks::stopwatchEpoch)
                        .thenComparingLong(ToController.Clocks::sinceCommitNanos))
                .orElseThrow()
                .sinceCommitNanos();
    }

    /** Whether that is all the time since. */
    public boolean sawItAll() {
        return reports.values().stream()
                .anyMatch(report -> report.clocks().stopwatchEpoch() != ToController.Clocks.UNMEASURED);
    }

    public List<ToController.Demand> demands() {
        return reports.values().stream()
                .flatMap(report -> report.input().demands().stream())
                .toList();
    }

    /** The bytes of each stream that each member has offered. */
    public Map<Peer, Map<StreamId, Long>> offeredBytes() {
        Map<Peer, Map<StreamId, Long>> offered = new LinkedHashMap<>();
        reports.forEach((member, report) -> {
            Map<StreamId, Long> streams = new LinkedHashMap<>();
            report.input().ranges().forEach(range -> streams.merge(range.stream(), range.bytes(), Long::sum));
            offered.put(member, streams);
        });
        return offered;
    }

    public boolean hasUpdates() {
        return reports.values().stream().anyMatch(ToController.Report::hasUpdates);
    }
}
