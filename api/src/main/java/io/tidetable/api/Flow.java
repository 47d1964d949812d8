package io.tidetable.api;

import java.util.function.Predicate;

/** Records of one schema on their way through the job. To branch, use a flow twice: each use gets every record. */
public interface Flow {
    /** Fills in a blank record from another. */
    @FunctionalInterface
    interface Mapper {
        void map(Tuple from, MutableTuple to);
    }

    /** Emits any number of records for one. */
    @FunctionalInterface
    interface FlatMapper {
        void map(Tuple from, Emitter out);
    }

    Flow filter(Predicate<Tuple> keep);

    Flow map(Schema to, Mapper mapper);

    Flow flatMap(Schema to, FlatMapper mapper);

    /** Adds each record to the output, whose schema this flow must have. Several flows may go to one output. */
    void sendTo(Output output);

    /** Adds one record to the output for each of this flow. */
    default void sendTo(Output output, Mapper mapper) {
        map(output, mapper).sendTo(output);
    }

    /**
     * The records of this flow and of the others, which must have the same schema. An ordered stage gets them in the order
     * of the events that they came from, however many stages each has passed.
     */
    Flow union(Flow... others);

    /** Sends each record to the row that this field names. A key takes 1 to 1,024 bytes. */
    KeyedFlow keyBy(BinaryField key);
}
