package io.tidetable.engine.input;

import io.tidetable.core.spi.engine.Program;
import io.tidetable.engine.exec.ReloadableProgram;
import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.shuffle.HotKeys;
import java.util.List;

/** Turns recorded inputs into the form that earlier releases kept. */
public final class ReleasedLineage {
    /** A batch holds only addresses in it, so it must outlive the call. */
    private static final Buffer IN = new Buffer();

    private ReleasedLineage() {}

    public static List<byte[]> of(Program program, List<byte[]> inputs) {
        return inputs.stream()
                .map(input -> of(((ReloadableProgram) program).live().plan, input))
                .toList();
    }

    private static synchronized byte[] of(Plan plan, byte[] input) {
        Buffer out = new Buffer();
        IN.fill(input, 0, input.length);
        RecordBatch batch = new RecordBatch(plan, new HotKeys(plan.tables().size()));
        for (batch.open(new Gatherer.Input(IN)); batch.advance(); ) {
            for (int from = 0; from < batch.size; from = batch.runEnd(from)) {
                Plan.Stage stage = batch.stage(from);
                for (int i = from; i < batch.runEnd(from); i++) {
                    out.addVarint(stage.id());
                    batch.view(stage).point(batch.slots(from, i)).encode(out);
                }
            }
        }
        return out.toArray();
    }
}
