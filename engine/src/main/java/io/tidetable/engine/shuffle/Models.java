package io.tidetable.engine.shuffle;

import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.tuple.Likeness;
import io.tidetable.engine.tuple.Model;
import io.tidetable.engine.tuple.Slots;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a read task's {@link Model}, from the first records that it sends to one stage. Its later records for that stage are
 * differences. Each kind of record starts with a tag:
 *
 * <pre>
 * a packed record:  the stage's id
 * differences:      that plus the number of stages
 * a model:          that plus twice the number of stages
 * </pre>
 */
public final class Models {
    private static final int NONE = -1;
    private static final int SAMPLED_RECORDS = 32;

    /** Each node is sent the model, which takes as much as a few records save. */
    private static final int SAMPLED_FOR_EACH_NODE = 2;

    private final Plan plan;
    private final int stages;
    private final @Nullable Likeness[] likenesses;
    private final @Nullable Model[] models;

    private final Buffer packed = new Buffer();

    private int stage = NONE;
    private int left;
    private @Nullable Model chosen;

    Models(Plan plan) {
        this.plan = plan;
        stages = plan.stages().size();
        likenesses = new Likeness[stages];
        models = new Model[stages];
    }

    Models another() {
        return new Models(plan);
    }

    public static int differencesTag(int stage, int stages) {
        return stage + stages;
    }

    public static int modelTag(int stage, int stages) {
        return stage + 2 * stages;
    }

    public static int stageOf(int tag, int stages) {
        return tag < stages ? tag : tag % stages;
    }

    /** Until {@link #clear}. What the task makes must not spill, since only a whole block holds its model. */
    void startSampling(int nodes) {
        left = SAMPLED_RECORDS + SAMPLED_FOR_EACH_NODE * nodes;
    }

    void clear() {
        stage = NONE;
        left = 0;
        chosen = null;
    }

    /** The chosen model behind its tag, or nothing. */
    byte[] tagged() {
        return chosen == null ? new byte[0] : packed.toArray();
    }

    boolean isSampling() {
        return left > 0;
    }

    /** The model of that stage's records, if they have one. */
    @Nullable
    Model of(int id) {
        return id == stage ? chosen : null;
    }

    int differencesTag(int id) {
        return differencesTag(id, stages);
    }

    /** Call while {@link #isSampling}, for each record. Returns the stage's model, once it has one. */
    @Nullable
    Model sample(int id, Slots record) {
        if (id == Plan.DEAD_LETTER_STAGE || (stage != NONE && id != stage)) return null;
        Likeness likeness = likenesses[id];
        if (likeness == null)
            likenesses[id] = likeness = new Likeness(plan.stages().get(id).input());
        if (stage == NONE) likeness.clear();
        stage = id;
        likeness.add(record);
        if (--left == 0) choose(likeness);
        return chosen;
    }

    private void choose(Likeness likeness) {
        packed.truncate(0);
        packed.addSmall(modelTag(stage, stages));
        int start = packed.size();
        if (!likeness.encode(packed)) return;
        Model model = models[stage];
        if (model == null)
            models[stage] = model = new Model(plan.stages().get(stage).input());
        model.decode(packed.start() + start);
        chosen = model;
    }
}
