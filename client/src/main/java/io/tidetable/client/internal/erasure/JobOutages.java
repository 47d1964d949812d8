package io.tidetable.client.internal.erasure;

import io.tidetable.client.OutcomeUnknownException;
import io.tidetable.client.RefusedException;
import io.tidetable.client.TidetableException;
import io.tidetable.client.internal.net.Call;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** The jobs that one operation has found not to serve. They are not asked again, since each try takes a whole timeout. */
final class JobOutages {
    private final Map<String, TidetableException> failures = new HashMap<>();

    /** Empty if the job does not serve. Any other refusal is thrown. */
    <T> Optional<T> attempt(String job, Supplier<T> call) {
        if (failures.containsKey(job)) return Optional.empty();
        try {
            return Optional.of(call.get());
        } catch (RefusedException | OutcomeUnknownException e) {
            if (e instanceof RefusedException refused && !Call.passes(refused.reason())) throw e;
            failures.put(job, e);
            return Optional.empty();
        }
    }

    Optional<TidetableException> of(String job) {
        return Optional.ofNullable(failures.get(job));
    }
}
