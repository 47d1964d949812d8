package io.tidetable.core.epoch;

import io.tidetable.core.member.Context;
import io.tidetable.core.message.ToWitness;
import io.tidetable.core.port.Lane;
import io.tidetable.core.port.Peer;
import io.tidetable.core.state.ClusterState;
import io.tidetable.core.state.Member;
import io.tidetable.core.state.Span;
import io.tidetable.core.state.StreamId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * R1: checks resends that the control state's checksums do not fit. Only the node that took a range in has its events,
 * and no record says which that was, so every member is asked.
 */
final class Witness {
    private record Inquiry(Submission submission, long upTo, Set<Peer> awaited) {}

    private record Question(Peer from, ToWitness.Recall recall) {}

    private final Context context;
    private final ClusterState state;
    private final Consumer<StreamId> concluded;
    private final RecentInput recent = new RecentInput();
    private final Map<Long, Inquiry> inquiries = new LinkedHashMap<>();
    private final List<Question> questions = new ArrayList<>();
    private long nextTicket;

    Witness(Context context, Consumer<StreamId> concluded) {
        this.context = context;
        this.state = context.state();
        this.concluded = concluded;
    }

    void remember(Attempt committed) {
        committed.events().forEach(batch -> recent.add(committed.stream, batch));
    }

    void inquire(Submission submission, long committed) {
        if (submission.inquiring) return;
        submission.inquiring = true;
        var inquiry = new Inquiry(submission, Math.min(committed, submission.to()), new LinkedHashSet<>());
        var recall = new ToWitness.Recall(
                nextTicket, state.version(), stream(submission), submission.overlap.checkedTo(), inquiry.upTo);
        inquiries.put(nextTicket++, inquiry);
        for (Member member : state.members()) {
            if (state.passedOver(member.name())) continue;
            inquiry.awaited.add(member.peer());
            context.send(member.peer(), Lane.EPOCH, recall);
        }
    }

    void receive(Peer from, ToWitness message) {
        switch (message) {
            case ToWitness.Recall recall -> {
                var question = new Question(from, recall);
                if (!answer(question)) questions.add(question);
            }
            case ToWitness.Recalled(long ticket, List<Span> spans) -> {
                Inquiry inquiry = inquiries.get(ticket);
                if (inquiry == null) return;
                inquiry.submission.overlap.compare(spans);
                inquiry.awaited.remove(from);
                concludeIfDone(ticket, inquiry);
            }
        }
    }

    /** Call once this node has remembered what the state has committed. */
    void reconcile() {
        questions.removeIf(this::answer);
        new LinkedHashMap<>(inquiries).forEach((ticket, inquiry) -> {
            inquiry.awaited.removeIf(peer -> !state.isMember(peer) || state.passedOver(peer.name()));
            concludeIfDone(ticket, inquiry);
        });
    }

    private boolean answer(Question question) {
        ToWitness.Recall recall = question.recall;
        if (recall.version() > state.version()) return false;
        List<Span> spans = recent.spans(recall.stream(), recall.from(), recall.to());
        context.send(question.from, Lane.EPOCH, new ToWitness.Recalled(recall.ticket(), spans));
        return true;
    }

    private void concludeIfDone(long ticket, Inquiry inquiry) {
        Submission submission = inquiry.submission;
        if (!inquiry.awaited.isEmpty() && submission.inDoubt(inquiry.upTo)) return;
        inquiries.remove(ticket);
        submission.inquiring = false;
        submission.overlap.exhausted(inquiry.upTo);
        concluded.accept(stream(submission));
    }

    private static StreamId stream(Submission submission) {
        return new StreamId(submission.request().source(), submission.request().stream());
    }
}
