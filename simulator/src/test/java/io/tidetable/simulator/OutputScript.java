package io.tidetable.simulator;

import io.tidetable.simulator.job.Announcements;
import io.tidetable.simulator.job.Extra;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.catalog.Outputs;
import java.util.List;
import java.util.stream.IntStream;

/** A cluster whose job has an output that keeps records for a second. */
abstract class OutputScript extends Script {
    OutputScript() {
        super(Mode.FAULTS, Extra.OUTPUTS, setup(5, 5, 2, false));
    }

    /** What each shard of that output still has. */
    List<Reply.OutputSlice> slices() {
        int table = state.job().catalog().tableIndex(Outputs.PREFIX + Announcements.BRIEF);
        var asked = IntStream.range(0, Outputs.SHARDS)
                .mapToObj(shard -> ask(
                        owner(Outputs.partitionOf(shard, state.partitions())),
                        new Request.ReadOutput(
                                0, 0, table, shard, 0, Request.ReadOutput.OLDEST, 100, state.committed(), 3000)))
                .toList();
        within(5, () -> asked.stream().noneMatch(List::isEmpty));
        return asked.stream()
                .map(replies -> (Reply.OutputSlice) replies.getFirst())
                .toList();
    }
}
