package io.tidetable.core.controller.admin;

import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.wire.Refusal;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The admin request that is being carried out. The next request waits until this one has ended, so its handler must end
 * it in one of three ways: {@link #propose}, {@link #done} or {@link #refuse}. Each does nothing once the call has ended.
 */
interface AdminCall {
    /** The caller is told of success once the control log has the decision. */
    default void propose(Decision decision) {
        propose(decision, Optional::empty);
    }

    /** @param objection asked when no further epoch can commit before the decision. The call is refused with any that it gives. */
    void propose(Decision decision, Supplier<Optional<String>> objection);

    /** Ends a call that needs no decision. */
    void done();

    /** Ends a call that has changed nothing. A decision that is already on its way to the control log stays. */
    void refuse(Refusal refusal, String problem);

    default void refuse(String problem) {
        refuse(Refusal.INVALID, problem);
    }

    /** The decision that was given to {@link #propose}, for as long as it has not been sent to the control log. */
    @Nullable
    Decision unsent();
}
