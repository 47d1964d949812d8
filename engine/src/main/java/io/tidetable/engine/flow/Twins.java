package io.tidetable.engine.flow;

import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.plan.ResentFold;
import io.tidetable.engine.tuple.Slots;
import java.util.HashMap;
import java.util.Map;

/** Sends one thread's records that stem from a resent letter to the {@linkplain ResentFold twins} of their stages. */
final class Twins {
    private record Twin(Plan.Stage stage, Slots wrapper) {}

    private final Map<Integer, Twin> byOwnId = new HashMap<>();
    private final Buffer packed = new Buffer();

    Twins(Plan plan) {
        for (Plan.Stage stage : plan.stages())
            if (stage.fold() instanceof ResentFold(Plan.Stage own))
                byOwnId.put(own.id(), new Twin(stage, new Slots(stage.input())));
    }

    /** The engine's own stages have no twins, and take the record as it is. */
    void send(Plan.Stage stage, Slots record, ResentFold.Origin origin, Shuffle shuffle) {
        Twin twin = byOwnId.get(stage.id());
        if (twin == null) {
            shuffle.send(stage, record);
            return;
        }
        packed.truncate(0);
        record.encode(packed);
        byte[] key = Memory.read(record.address(stage.key()), record.length(stage.key()));
        shuffle.send(twin.stage, origin.wrap(key, packed.toArray(), twin.wrapper));
    }
}
