package io.tidetable.core.controller;

import io.tidetable.core.controller.context.LeaderContext;
import io.tidetable.core.controller.health.Patience;
import io.tidetable.core.message.ToMember;
import io.tidetable.core.spi.cluster.Peer;
import java.util.List;

/** Tells the voters this controller's {@link Patience}, since a pause is what most often changes the controller. See journal/slack.md. */
final class PatienceCopies {
    private final LeaderContext context;
    private final Patience patience;
    private ToMember.Hiccups told = ToMember.Hiccups.NONE;
    private List<Peer> toldVoters = List.of();

    PatienceCopies(LeaderContext context, ToMember.Hiccups inherited, Patience patience) {
        this.context = context;
        this.patience = patience;
        patience.extendBy(inherited.extraPatienceNanos());
    }

    /** Call often, and after each decision. */
    void follow() {
        var news = new ToMember.Hiccups(patience.extraNanos());
        List<Peer> voters = context.voters();
        if (news.equals(told) && voters.equals(toldVoters)) return;
        voters.forEach(voter -> context.send(voter, news));
        told = news;
        toldVoters = voters;
    }
}
