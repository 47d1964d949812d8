package io.tidetable.core.controller;

import io.tidetable.core.controller.context.LeaderContext;
import io.tidetable.core.controller.health.Patience;
import io.tidetable.core.message.ToMember;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.spi.cluster.Peer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells the voters this controller's {@link Patience}, since a pause is what most often changes the controller. The other members
 * hear only whether it is on the alert. See journal/slack.md.
 */
final class PatienceCopies {
    private final LeaderContext context;
    private final Patience patience;
    private final Map<Peer, ToMember.Hiccups> told = new HashMap<>();
    private ToMember.Hiccups latest = ToMember.Hiccups.NONE;
    private List<Peer> toldVoters = List.of();
    private long toldVersion;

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
        if (news.equals(latest)
                && voters.equals(toldVoters)
                && toldVersion == context.state().version()) return;
        latest = news;
        toldVoters = voters;
        toldVersion = context.state().version();
        told.keySet().removeIf(peer -> !context.state().isMember(peer));
        var forOthers = new ToMember.Hiccups(0, news.alert());
        for (Member member : context.state().members()) {
            ToMember.Hiccups own = voters.contains(member.peer()) ? news : forOthers;
            if (!own.equals(told.put(member.peer(), own))) context.send(member.peer(), own);
        }
    }
}
