package io.tidetable.node;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.tidetable.core.spi.storage.DamageLog;
import java.util.Locale;

/** The metrics of a {@link DamageLog}. */
final class DamageMeters {
    private DamageMeters() {}

    /** A new log, which the registry reads for as long as the caller keeps it. */
    static DamageLog watch(MeterRegistry meters) {
        DamageLog damage = new DamageLog();
        for (DamageLog.Kind kind : DamageLog.Kind.values()) {
            FunctionCounter.builder("tidetable.node.damage", damage, log -> log.count(kind))
                    .description("Times that this process found damage on its disk")
                    .tag("kind", kind.name().toLowerCase(Locale.ROOT))
                    .register(meters);
        }
        FunctionCounter.builder("tidetable.node.scrubbed", damage, DamageLog::scrubbedBytes)
                .description("Stored bytes that the scrub has verified")
                .baseUnit("bytes")
                .register(meters);
        FunctionCounter.builder("tidetable.node.scrub.passes", damage, DamageLog::passes)
                .description("Times that the scrub has verified the whole store")
                .register(meters);
        return damage;
    }
}
