package io.tidetable.core.controller;

import io.tidetable.core.member.Lease;
import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToMember;
import io.tidetable.core.port.Peer;
import io.tidetable.core.port.Sources;
import io.tidetable.core.state.ClusterState;
import io.tidetable.core.state.Member;
import io.tidetable.core.state.StreamId;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** What the controller has heard from each member, and the leases that it grants in return. */
final class Roster {
    /** A longer gap between two looks means that the controller was held up, which is not the members' fault. */
    private static final long LONGEST_LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** How many more limits of silence a newcomer gets. */
    private static final int NEWCOMER_LIMITS = 2;

    /** A member has fallen silent after this part of the limit. Heartbeats come at least once in a quarter of it. */
    private static final int SILENT_DIVISOR = 3;

    /** Producers get this part of an interval to send again what a member held when it was expelled or sidelined. */
    private static final int RESEND_DIVISOR = 2;

    /** After an unplanned loss they must first notice it and dial busy nodes, so they get this many from the end of the recovery. */
    private static final int RESEND_INTERVALS = 2;

    private static final class Contact {
        ToController.@Nullable Heartbeat heartbeat;

        /** Whether it was a member before this term of office, and has not been heard since. */
        boolean inDoubt;

        boolean replaced;
        boolean draining;
        long joinedAtEpoch;

        long heardNanos;
        long silentNanos;

        /** All input that reached it before this is committed. */
        long coveredNanos;

        /** All that its share of the sources held before this is committed. */
        long fetchedNanos;

        /** The deal that gave it that share. */
        long deal = ToController.Outside.NO_DEAL;
    }

    private final Office office;
    private final ClusterState state;
    private final Map<Peer, Contact> contacts = new LinkedHashMap<>();
    private final Map<String, Long> signOfLife = new HashMap<>();
    private final Peer predecessor;
    private final SilenceLimit silenceLimit;
    /** By name, the last incarnation that was expelled for its silence. */
    private final Map<String, Peer> silenced = new HashMap<>();

    private List<Peer> fallenSilent = List.of();
    private long lookedNanos;
    private long heldUpSinceNanos = Long.MAX_VALUE;
    private long horizonNanos;
    private long freshNanos;
    /** No member can report input that went with another, so an epoch that began before this is not fresh. */
    private long resentNanos;

    private boolean recovering;

    private List<String> sidelined = List.of();
    private long horizonEpoch;
    private boolean first = true;

    Roster(Office office) {
        this.office = office;
        state = office.state();
        predecessor = state.controller();
        silenceLimit = new SilenceLimit(office.tuning().suspectAfter().toNanos());
        lookedNanos = office.now();
        horizonNanos = Lease.never(lookedNanos);
        freshNanos = horizonNanos;
        resentNanos = horizonNanos;
    }

    /** Call after each decision. */
    void follow() {
        recovering |= contacts.entrySet().stream()
                .anyMatch(entry -> !entry.getValue().draining && !state.isMember(entry.getKey()));
        recovering |= first && state.committed() > 0 && !state.layout().settled();
        boolean changed = contacts.keySet().removeIf(peer -> !state.isMember(peer));
        if (changed || (!first && !sidelined.containsAll(state.sidelined())))
            resentNanos = Math.max(resentNanos, office.now() + state.intervalNanos() / RESEND_DIVISOR);
        if (recovering) resentNanos = office.now() + RESEND_INTERVALS * state.intervalNanos();
        recovering &= !state.layout().settled();
        sidelined = List.copyOf(state.sidelined());
        changed |= first;
        for (Member member : state.members()) {
            if (contacts.containsKey(member.peer())) continue;
            Contact contact = new Contact();
            contact.inDoubt = first;
            contact.joinedAtEpoch = first ? -1 : state.committed();
            contact.replaced = member.name().equals(office.self().name());
            // A newcomer has taken no input yet. Of the others nothing is known.
            contact.coveredNanos = first ? horizonNanos : office.now();
            contact.fetchedNanos = contact.coveredNanos;
            // An election took place because the predecessor fell silent.
            if (first && member.peer().equals(predecessor))
                contact.silentNanos = office.tuning().suspectAfter().toNanos() / 2;
            // Before its first heartbeat a newcomer dials, takes the state and runs much code for the first time.
            if (!first)
                contact.silentNanos =
                        -NEWCOMER_LIMITS * office.tuning().suspectAfter().toNanos();
            contacts.put(member.peer(), contact);
            changed = true;
        }
        state.members()
                .forEach(member -> Objects.requireNonNull(contacts.get(member.peer())).draining = member.draining());
        first = false;
        if (changed) office.ports().controlLog().candidates(List.copyOf(contacts.keySet()));
    }

    void age() {
        long now = office.now();
        long elapsed = Math.min(now - lookedNanos, LONGEST_LOOK_NANOS);
        heldUpSinceNanos = now - lookedNanos > LONGEST_LOOK_NANOS ? lookedNanos : Long.MAX_VALUE;
        lookedNanos = now;
        contacts.values().forEach(contact -> contact.silentNanos += elapsed);
        // A predecessor that has only handed over its office is about to be heard.
        if (office.sinceNanos() < LONGEST_LOOK_NANOS) return;
        long limit = silenceLimit.nanos(now) / SILENT_DIVISOR;
        fallenSilent = others((_, contact) -> contact.silentNanos > limit);
    }

    /** The members that had missed several heartbeats at the last look. */
    List<Peer> fallenSilent() {
        return fallenSilent;
    }

    void heard(Peer from, ToController.Heartbeat heartbeat) {
        Contact contact = Objects.requireNonNull(contacts.get(from));
        if (contact.heartbeat == null) heardFirst();
        else silenceLimit.cameBack(from.name(), contact.silentNanos, office.now());
        contact.heartbeat = heartbeat;
        contact.inDoubt = false;
        contact.heardNanos = office.now();
        contact.silentNanos = 0;
        alive(from.name());
        grant(from, contact, majorityHeardNanos());
    }

    /** One that was expelled for its silence has shown that the limit was too short for it. */
    void heardOutsider(Peer from) {
        if (silenced.remove(from.name(), from))
            silenceLimit.cameBack(from.name(), silenceLimit.nanos(office.now()), office.now());
    }

    /** A large cluster takes seconds to reach a new controller. While members are still arriving, the rest may be behind them. */
    private void heardFirst() {
        contacts.forEach((peer, contact) -> {
            if (contact.heartbeat == null && !peer.equals(predecessor))
                contact.silentNanos = Math.min(contact.silentNanos, 0);
        });
    }

    /** P7: what is heard just after a hold-up may have been waiting since its start, and shows no later contact. */
    void alive(String node) {
        long now = office.now();
        long surelyAfter = now - lookedNanos > LONGEST_LOOK_NANOS ? lookedNanos : now;
        signOfLife.merge(node, Math.min(surelyAfter, heldUpSinceNanos), Math::max);
    }

    /** A later process has the address of a member in doubt. Dialling it would tell the same, but a slow starter answers late. */
    void joining(Peer newcomer) {
        Member member = state.member(newcomer.name());
        if (member == null || member.peer().equals(newcomer) || !inDoubt(member.peer())) return;
        if (member.peer().address().equals(newcomer.address()) && !state.wasExpelled(newcomer))
            Objects.requireNonNull(contacts.get(member.peer())).replaced = true;
    }

    /** The members whose processes have ended. */
    List<Peer> gone() {
        return others(
                (peer, contact) -> contact.replaced || office.ports().links().gone(peer));
    }

    /** The members that have been silent for too long. */
    List<Peer> silent() {
        long common = silenceLimit.nanos(office.now());
        List<Peer> silent = others((peer, contact) -> contact.silentNanos > common
                // Until its first commit a member runs cold code, and has short silences before a long one.
                && (contact.joinedAtEpoch != state.committed() || contact.silentNanos > silenceLimit.own(peer.name())));
        silent.forEach(peer -> silenced.put(peer.name(), peer));
        return silent;
    }

    private List<Peer> others(BiPredicate<Peer, Contact> test) {
        return contacts.entrySet().stream()
                .filter(entry -> !entry.getKey().equals(office.self()) && test.test(entry.getKey(), entry.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** The latest heartbeat of each member that has sent one since that moment. */
    Map<Peer, ToController.Heartbeat> heartbeatsSince(long nanos) {
        Map<Peer, ToController.Heartbeat> latest = new LinkedHashMap<>();
        contacts.forEach((peer, contact) -> {
            if (contact.heartbeat != null && contact.heardNanos >= nanos) latest.put(peer, contact.heartbeat);
        });
        return latest;
    }

    /** Whether each member of the last term of office has been heard or expelled. */
    boolean allAccountedFor() {
        return contacts.values().stream().noneMatch(contact -> contact.inDoubt);
    }

    long silentNanos(Peer member) {
        return Objects.requireNonNull(contacts.get(member)).silentNanos;
    }

    boolean inDoubt(Peer member) {
        Contact contact = contacts.get(member);
        return contact != null && contact.inDoubt;
    }

    Map<Peer, ToController.Heartbeat> heartbeats() {
        return heartbeatsSince(Long.MIN_VALUE);
    }

    /** Call once the epoch of that tick has committed, or was not needed. */
    void fetched(Peer member, ToController.Report report, long tickNanos) {
        Contact contact = contacts.get(member);
        if (contact == null) return;
        Sources.Lag lag = report.outside().lag();
        long ageNanos = Math.max(report.queuedNanos(), lag.unsentNanos());
        for (Sources.Sent sent : lag.sent()) {
            long next = state.stream(new StreamId(sent.source(), sent.stream())).next();
            for (Sources.Step step : sent.steps())
                if (step.offset() > next) ageNanos = Math.max(ageNanos, step.ageNanos());
        }
        contact.fetchedNanos = tickNanos - ageNanos;
        contact.deal = report.outside().deal();
    }

    /** Shares of different deals, or those that are left when a member has gone, leave some of the input out. */
    private boolean sharesAddUp() {
        return allOfDeal(ToController.Outside.NO_DEAL) || allOfDeal(state.deal());
    }

    private boolean allOfDeal(long deal) {
        return contacts.values().stream().allMatch(contact -> contact.deal == deal);
    }

    /** R11: the committed epoch holds each of these members' input up to that moment. The horizon is the earliest of all. */
    void covered(Map<Peer, Long> upToNanos, long tickNanos) {
        long earliest = office.now();
        for (Map.Entry<Peer, Contact> entry : contacts.entrySet()) {
            Contact contact = entry.getValue();
            contact.coveredNanos =
                    Math.max(contact.coveredNanos, upToNanos.getOrDefault(entry.getKey(), Long.MIN_VALUE));
            earliest = Math.min(earliest, contact.coveredNanos);
        }
        horizonNanos = Math.max(horizonNanos, earliest);
        long fetched = contacts.values().stream()
                .mapToLong(contact -> contact.fetchedNanos)
                .reduce(horizonNanos, Math::min);
        if (sharesAddUp() && tickNanos >= resentNanos) freshNanos = Math.max(freshNanos, fetched);
        horizonEpoch = state.committed();
        long majority = majorityHeardNanos();
        contacts.forEach((peer, contact) -> grant(peer, contact, majority));
    }

    long freshNanos() {
        return freshNanos;
    }

    /** A heartbeat was sent before it was heard, so moving a time by that difference can only make it earlier than it was. */
    private void grant(Peer peer, Contact contact, long majorityNanos) {
        if (contact.heartbeat == null) return;
        long toMemberClock = contact.heartbeat.sentNanos() - contact.heardNanos;
        long until = Math.min(contact.heardNanos, majorityNanos) + Lease.LENGTH.toNanos();
        office.send(
                peer,
                new ToMember.Lease(
                        until + toMemberClock, horizonEpoch, horizonNanos + toMemberClock, freshNanos + toMemberClock));
    }

    /** P7: a controller that is itself cut off must not keep its side's leases alive. */
    private long majorityHeardNanos() {
        long now = office.now();
        alive(office.self().name());
        long[] heard = office.ports().controlLog().voters().stream()
                .distinct()
                .mapToLong(name -> signOfLife.getOrDefault(name, Lease.never(now)))
                .sorted()
                .toArray();
        return heard.length < Planner.LEAST_NODES / 2 + 1 ? Lease.never(now) : heard[(heard.length - 1) / 2];
    }
}
