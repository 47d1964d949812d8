package io.tidetable.simulator.check;

import io.tidetable.simulator.job.History;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.job.Model;
import io.tidetable.simulator.job.Tokens;
import io.tidetable.simulator.job.Write;
import io.tidetable.simulator.time.Show;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Each acknowledged write counts exactly once, a refused one never, and a retry gets the first answer. */
public final class P2Once implements Invariant {
    private final Map<Integer, List<?>> firstAnswers = new HashMap<>();
    private final Map<Write.Event.Place, Long> epochOfOffset = new HashMap<>();

    @Override
    public void answered(Server server, Request request, Reply reply) {
        List<Integer> tokens = Tokens.of(request);
        if (reply instanceof Reply.Saved saved)
            requireSame(tokens.getFirst(), List.of(saved.stamp(), saved.position()));
        if (reply instanceof Reply.Judged judged)
            requireSame(tokens.getFirst(), List.of(judged.stamp(), judged.position(), judged.applied()));
        if (reply instanceof Reply.Committed committed && request instanceof Request.Produce batch)
            committed.marks().forEach(mark -> check(batch.stream(), mark));
        boolean honest = !tokens.isEmpty();
        boolean accused = (reply instanceof Reply.Conflict conflict && conflict.differs())
                || (reply instanceof Reply.Refused refused && refused.reason() == Refusal.ID_REUSED);
        require(!(honest && accused), () -> "a true resend was taken for another write: " + Show.of(reply));
    }

    @Override
    public void atEnd(History history, Model model) {
        for (History.Scan scan : history.scans) {
            String difference = model.difference(scan);
            require(difference.isEmpty(), () -> "in a scan, " + difference);
            checkDeadLetters(history, scan);
        }
        require(model.misjudged().isEmpty(), () -> "the wrong verdict was given for " + model.misjudged());
        for (Write.Event event : history.all(Write.Event.class)) checkVersion(history, event, model);
    }

    private void requireSame(int token, List<?> answer) {
        List<?> first = firstAnswers.computeIfAbsent(token, _ -> answer);
        require(first.equals(answer), () -> Tokens.text(token) + " was saved at " + first + " and again at " + answer);
    }

    private void check(String stream, Reply.Mark mark) {
        for (long offset = mark.from(); offset < mark.to(); offset++) {
            var place = new Write.Event.Place(stream, offset);
            long first = epochOfOffset.computeIfAbsent(place, _ -> mark.epoch());
            require(first == mark.epoch(), () -> place + " was taken by epochs " + first + " and " + mark.epoch());
        }
    }

    private void checkDeadLetters(History history, History.Scan scan) {
        long thrown = history.all(Write.Event.class).stream()
                .filter(event -> !event.refused && event.amount == Ledger.THROWS)
                .filter(event -> event.place.offset() < scan.offsets().getOrDefault(event.place.stream(), 0L))
                .count();
        require(
                thrown == scan.deadLetters(),
                () -> scan.deadLetters() + " dead letters at epoch " + scan.epoch() + ", not " + thrown);
    }

    /** The model takes each epoch's job version from a receipt, so that must fit what the operator was told. */
    private void checkVersion(History history, Write.Event event, Model model) {
        int version = (int) model.jobVersion(model.epochOf(event));
        if (version == 0 || history.maybeDeployed.contains(version)) return;
        require(history.deployedAt.containsKey(version), () -> event + " ran under a refused job version");
        history.deployedAt.forEach((later, at) -> require(
                later <= version || at > event.sentAt,
                () -> event + " ran under job version " + version + " after " + later + " was deployed"));
    }
}
