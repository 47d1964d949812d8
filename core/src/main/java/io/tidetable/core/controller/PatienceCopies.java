package io.tidetable.core.controller;

import io.tidetable.core.controller.context.LeaderContext;
import io.tidetable.core.controller.health.Patience;
import io.tidetable.core.message.ToMember;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.spi.cluster.Peer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Tells the voters this controller's {@link Patience}, since a pause is what most often changes the controller. The other members
 * hear only whether it is on the alert. See journal/slack.md.
 */
final class PatienceCopies {
    private final LeaderContext context;
    private final Patience patience;
    private final Set<Peer> alerted = new HashSet<>();
    private ToMember.Hiccups told = ToMember.Hiccups.NONE;
    private List<Peer> toldVoters = List.of();

    PatienceCopies(LeaderContext context, ToMember.Hiccups inherited, Patience patience) {
        this.context = context;
        this.patience = patience;
        patience.extendBy(inherited.extraPatienceNanos());
        if (inherited.alert()) patience.alert();
    }

    /** Call often, and after each decision. */
    void follow() {
        var news = new ToMember.Hiccups(patience.extraNanos(), patience.isAlert());
        List<Peer> voters = context.voters();
        if (!news.equals(told) || !voters.equals(toldVoters)) voters.forEach(voter -> context.send(voter, news));
        told = news;
        toldVoters = voters;
        if (!news.alert() && alerted.isEmpty()) return;
        alerted.removeIf(peer -> !context.state().isMember(peer));
        for (Member member : context.state().members()) {
            Peer peer = member.peer();
            boolean changed = news.alert() ? alerted.add(peer) : alerted.remove(peer);
            if (changed && !voters.contains(peer)) context.send(peer, new ToMember.Hiccups(0, news.alert()));
        }
    }
}
