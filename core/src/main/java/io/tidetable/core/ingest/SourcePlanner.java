package io.tidetable.core.ingest;

import io.tidetable.core.member.Context;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.StreamPosition;
import io.tidetable.core.metadata.decision.CommittedEpoch;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.core.spi.input.Sources;
import io.tidetable.wire.Reply;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Tells this node's {@link Sources} what to fetch, and with whom. */
public final class SourcePlanner implements Sources.Positions {
    private final Context context;
    private List<Member> members = List.of();
    private List<String> fenced = List.of();
    private List<String> roster = List.of();
    private int jobVersion = -1;

    public SourcePlanner(Context context) {
        this.context = context;
    }

    public void reconcile() {
        ClusterState state = context.state();
        if (jobVersion == state.job().number()
                && members.equals(List.copyOf(state.members()))
                && fenced.equals(List.copyOf(state.nodes().fenced()))
                && roster.equals(state.nodes().roster())) return;
        roster = state.nodes().roster();
        fenced = List.copyOf(state.nodes().fenced());
        jobVersion = state.job().number();
        members = List.copyOf(state.members());
        var plan = new Sources.Plan(
                state.job().spec().parameters(),
                state.job().catalog(),
                state.nodes().fetchers(),
                roster,
                state.intervalMillis());
        context.ports().sources().follow(plan, this);
    }

    @Override
    public void ask(int source, String stream, Consumer<Reply.StreamOffset> position) {
        context.host().execute(() -> position.accept(newest(context.state().stream(new StreamId(source, stream)))));
    }

    @Override
    public void list(int source, String prefix, Consumer<Map<String, Reply.StreamOffset>> streams) {
        context.host().execute(() -> {
            Map<String, Reply.StreamOffset> found = new TreeMap<>();
            for (StreamPosition position : context.state().streams()) {
                StreamId stream = position.stream();
                if (stream.source() == source && stream.name().startsWith(prefix))
                    found.put(stream.name(), newest(position));
            }
            streams.accept(found);
        });
    }

    @Override
    public void committed(Consumer<CommittedEpoch> epoch) {
        context.host().execute(() -> epoch.accept(context.state().recent(1).getFirst()));
    }

    @Override
    public void past(Consumer<Sources.Past> past) {
        context.host().execute(() -> past.accept(pastOf(context.state())));
    }

    public static Sources.Past pastOf(ClusterState state) {
        boolean hadInput = !state.streams().isEmpty()
                || IntStream.range(0, state.partitions()).anyMatch(partition -> state.head(partition) != 0);
        return new Sources.Past(
                hadInput,
                state.streams().stream()
                        .filter(position -> position.stream().kind().isKafka())
                        .map(SourcePlanner::newest)
                        .toList());
    }

    private static Reply.StreamOffset newest(StreamPosition position) {
        return position.offsetAt(Long.MAX_VALUE);
    }
}
