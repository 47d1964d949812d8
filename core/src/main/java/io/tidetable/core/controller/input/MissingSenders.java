package io.tidetable.core.controller.input;

import io.tidetable.core.controller.context.LeaderContext;
import io.tidetable.core.member.Lease;
import io.tidetable.core.message.Sender;
import io.tidetable.core.message.ToController;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.wire.Limits;
import io.tidetable.wire.view.Problem;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * P6: the senders whose member has been removed or fenced, until they have turned up at another. No member speaks for
 * their events meanwhile, so no epoch makes reads fresh. See journal/senders-by-name.md.
 */
public final class MissingSenders {
    private static final long PRODUCER_NANOS = TimeUnit.MILLISECONDS.toNanos(Limits.PRODUCER_SILENCE_MILLIS);

    /** A sender without progress reports may have nothing more to send. It gets this many intervals from the end of the recovery. */
    private static final int RESEND_INTERVALS = 2;

    private final LeaderContext context;
    private final ClusterState state;
    private final SenderDirectory directory = new SenderDirectory();
    private final SenderCopies copies;
    private final long inheritedVersion;

    /** Since when each is missing. */
    private final Map<Sender, Long> missing = new LinkedHashMap<>();

    /** The members that this controller found, and that have yet to name their senders to it. */
    private final Set<Peer> unheard;

    private Set<Peer> participants = Set.of();

    /** Whether a member knows of a later directory than the one that this controller inherited. */
    private boolean inheritedTooLittle;

    /** When a member was lost that this controller never heard, for as long as it may have had senders that the directory lacks. */
    private OptionalLong unheardLostNanos = OptionalLong.empty();

    private boolean recovering;
    private long recoveredNanos;
    private boolean anyMissing;
    private long completeNanos;

    /** Make it before this controller's first decision. */
    public MissingSenders(LeaderContext context, SenderDirectory inherited) {
        this.context = context;
        state = context.state();
        inherited.all().forEach(directory::put);
        inheritedVersion = inherited.version();
        copies = new SenderCopies(context, directory);
        unheard = state.committed() > 0 ? participants() : new HashSet<>();
        completeNanos = Lease.never(context.now());
    }

    private Set<Peer> participants() {
        return state.participants().stream().map(Member::peer).collect(Collectors.toCollection(HashSet::new));
    }

    /** Call after each decision. Returns whether a member may have left. */
    boolean follow() {
        Set<Peer> before = participants;
        participants = participants();
        boolean lost = before.isEmpty() || !participants.containsAll(before);
        if (lost) {
            recovering = true;
            directory.all().forEach(this::missIfLost);
            if (unheard.retainAll(participants)) unheardLostNanos = OptionalLong.of(context.now());
        }
        if (recovering) recoveredNanos = context.now();
        recovering &= !state.layout().settled();
        review();
        return lost;
    }

    private void missIfLost(Sender.Whereabouts known) {
        // A producer sends through the member that it turned to last. Other senders may use several members at once.
        List<Peer> used = known.sender().reports() && !known.missing()
                ? List.of(known.members().getLast())
                : known.members();
        if (known.missing() || !participants.containsAll(used)) missing.putIfAbsent(known.sender(), context.now());
        if (!participants.containsAll(known.members()))
            put(known.sender(), known.members().stream().filter(participants::contains));
    }

    public void heard(Peer member, ToController.Senders news) {
        if (!participants.contains(member)) return;
        if (news.whole()) {
            if (unheard.remove(member) && news.directoryVersion() > inheritedVersion && !inheritedTooLittle) {
                // The last controller may have been waiting for the senders of a member that it had lost.
                inheritedTooLittle = true;
                unheardLostNanos = OptionalLong.of(context.now());
            }
            Set<Sender> named = Set.copyOf(news.arrived());
            for (Sender.Whereabouts known : directory.all())
                if (!named.contains(known.sender())) gone(known.sender(), member);
        }
        news.gone().forEach(sender -> gone(sender, member));
        for (Sender sender : news.arrived()) {
            // A whole list also names the senders that have moved on without a word.
            if (!news.whole() || !directory.membersOf(sender).contains(member)) arrived(sender, member);
        }
        // This node's own senders would be lost together with the directory, so the voters hear of them at once.
        if (member.equals(context.self())) poll();
        else review();
    }

    private void arrived(Sender sender, Peer member) {
        missing.remove(sender);
        put(sender, Stream.concat(others(sender, member), Stream.of(member)));
    }

    private void gone(Sender sender, Peer member) {
        if (directory.membersOf(sender).contains(member)) put(sender, others(sender, member));
    }

    private Stream<Peer> others(Sender sender, Peer member) {
        return directory.membersOf(sender).stream().filter(other -> !other.equals(member));
    }

    private void put(Sender sender, Stream<Peer> members) {
        var known = new Sender.Whereabouts(sender, members.toList(), missing.containsKey(sender));
        directory.put(known);
        copies.changed(known);
    }

    /** Call many times a second, since waits end with time alone. */
    public void poll() {
        for (Sender sender : List.copyOf(missing.keySet())) {
            if (isAwaited(sender.reports(), missing.getOrDefault(sender, 0L))) continue;
            missing.remove(sender);
            put(sender, directory.membersOf(sender).stream());
        }
        review();
        // A directory that may lack senders is not passed on, so the next controller has the same doubt.
        if (unheard.isEmpty() && !awaitsUnknown()) copies.send();
    }

    private boolean isAwaited(boolean producer, long sinceNanos) {
        return recovering
                || context.now() - recoveredNanos < RESEND_INTERVALS * state.intervalNanos()
                || (producer && context.now() - sinceNanos < PRODUCER_NANOS);
    }

    /** After a restart of all, no node has a directory or knows of one. */
    private boolean awaitsUnknown() {
        return unheardLostNanos.isPresent()
                && (inheritedTooLittle || inheritedVersion == 0)
                && isAwaited(inheritedTooLittle, unheardLostNanos.getAsLong());
    }

    private void review() {
        if (unheard.isEmpty() && !awaitsUnknown()) unheardLostNanos = OptionalLong.empty();
        if (anyMissing) completeNanos = context.now();
        anyMissing = !missing.isEmpty() || awaitsUnknown();
    }

    /** Whether a sender without progress reports uses that member. After its loss, such a sender may be awaited for two intervals. */
    public boolean hasPlainSenders(Peer member) {
        return directory.all().stream()
                .anyMatch(known -> !known.sender().reports() && known.members().contains(member));
    }

    /** Whether every sender has had a member to speak for it since that moment. */
    boolean noneSince(long nanos) {
        return !anyMissing && completeNanos <= nanos;
    }

    public long directoryVersion() {
        return copies.version();
    }

    /** For the cluster's status. */
    public Optional<Problem> problem() {
        return missing.keySet().stream()
                .findFirst()
                .map(
                        first -> Problem.Code.SILENT_PRODUCER.note(
                                "stream '" + first.stream().name() + "'"
                                        + (missing.size() > 1 ? " and " + (missing.size() - 1) + " more" : "")
                                        + " went through a node that is lost or fenced. Reads turn stale until each has reached another node"));
    }
}
