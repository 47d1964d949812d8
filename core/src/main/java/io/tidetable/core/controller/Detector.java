package io.tidetable.core.controller;

import io.tidetable.core.port.Peer;
import io.tidetable.core.state.ClusterState;
import io.tidetable.core.state.Member;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;

/** Tells which members are silent or gone. */
final class Detector {
    /** How many more limits of silence a newcomer gets. */
    private static final int NEWCOMER_LIMITS = 2;

    /** A member has fallen silent after this part of the limit. Heartbeats come at least once in a quarter of it. */
    private static final int SILENT_DIVISOR = 3;

    private static final class Contact {
        boolean heard;

        /** Whether it was a member before this controller took over, and has not been heard since. */
        boolean inDoubt;

        boolean replaced;
        long joinedAtEpoch;
        long silentNanos;
    }

    private final Office office;
    private final ClusterState state;
    private final Map<Peer, Contact> contacts = new LinkedHashMap<>();
    private final Peer predecessor;
    private final SilenceLimit silenceLimit;
    /** By name, the last incarnation that was expelled for its silence. */
    private final Map<String, Peer> silenced = new HashMap<>();

    private List<Peer> fallenSilent = List.of();
    private boolean first = true;

    Detector(Office office) {
        this.office = office;
        state = office.state();
        predecessor = state.controller();
        silenceLimit = new SilenceLimit(office.tuning().suspectAfter().toNanos());
    }

    /** Call after each decision. */
    void follow() {
        contacts.keySet().removeIf(peer -> !state.isMember(peer));
        for (Member member : state.members()) {
            if (contacts.containsKey(member.peer())) continue;
            Contact contact = new Contact();
            contact.inDoubt = first;
            contact.joinedAtEpoch = first ? -1 : state.committed();
            contact.replaced = member.name().equals(office.self().name());
            // An election took place because the predecessor fell silent.
            if (first && member.peer().equals(predecessor))
                contact.silentNanos = office.tuning().suspectAfter().toNanos() / 2;
            // Before its first heartbeat a newcomer dials, takes the state and runs much code for the first time.
            if (!first)
                contact.silentNanos =
                        -NEWCOMER_LIMITS * office.tuning().suspectAfter().toNanos();
            contacts.put(member.peer(), contact);
        }
        first = false;
    }

    void age(long elapsedNanos) {
        contacts.values().forEach(contact -> contact.silentNanos += elapsedNanos);
        // A predecessor that has only handed over its office is about to be heard.
        if (office.sinceNanos() < OwnPauses.LONGEST_LOOK_NANOS) return;
        long limit = silenceLimit.nanos(office.now()) / SILENT_DIVISOR;
        fallenSilent = others((_, contact) -> contact.silentNanos > limit);
    }

    /** The members that had missed several heartbeats at the last look. */
    List<Peer> fallenSilent() {
        return fallenSilent;
    }

    void heard(Peer from) {
        Contact contact = Objects.requireNonNull(contacts.get(from));
        if (!contact.heard) heardFirst();
        else silenceLimit.cameBack(from.name(), contact.silentNanos, office.now());
        contact.heard = true;
        contact.inDoubt = false;
        contact.silentNanos = 0;
    }

    /** One that was expelled for its silence has shown that the limit was too short for it. */
    void heardOutsider(Peer from) {
        if (silenced.remove(from.name(), from))
            silenceLimit.cameBack(from.name(), silenceLimit.nanos(office.now()), office.now());
    }

    /** A large cluster takes seconds to reach a new controller. While members are still arriving, the rest may be behind them. */
    private void heardFirst() {
        contacts.forEach((peer, contact) -> {
            if (!contact.heard && !peer.equals(predecessor)) contact.silentNanos = Math.min(contact.silentNanos, 0);
        });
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
}
