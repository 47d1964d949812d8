package io.tidetable.kafka.registry;

import com.squareup.wire.schema.Field.Label;
import io.tidetable.kafka.time.TimeType;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One field of a Protobuf message, however it was declared: plainly, in a oneof, as a group or in an extension.
 *
 * @param type as the file spells it
 * @param scope where the search for that type begins
 * @param oneOf the name of its oneof, or empty
 * @param declaredDefault with one character for each of its bytes
 * @param time the time type that its options name
 */
record ProtoField(
        String name,
        int number,
        String type,
        String scope,
        @Nullable Label label,
        boolean proto3,
        boolean isGroup,
        String oneOf,
        @Nullable String declaredDefault,
        Optional<TimeType> time) {
    boolean isRepeated() {
        return label == Label.REPEATED;
    }

    /** Whether a writer leaves the field out if it is zero. */
    boolean omitsZero() {
        return proto3 && label == null && oneOf.isEmpty();
    }

    boolean sharesOneOfWith(ProtoField other) {
        return !oneOf.isEmpty() && oneOf.equals(other.oneOf) && number != other.number;
    }
}
