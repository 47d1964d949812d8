package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import io.tidetable.engine.job.JarLoader;
import io.tidetable.wire.JobSpec;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StaticFieldsTest {
    public static final class Fees implements Job {
        private static long fee;

        private static void raise(long amount) {
            fee += amount;
        }

        @Override
        public void define(JobBuilder job) {
            raise(job.intParameter("fee", 1));
            Payments.charge(job, () -> fee);
        }
    }

    public static final class FeesInAnArray implements Job {
        private static final long[] FEE = new long[1];

        @Override
        public void define(JobBuilder job) {
            FEE[0] = job.intParameter("fee", 1);
            Payments.charge(job, () -> FEE[0]);
        }
    }

    public static final class FeesInAMap implements Job {
        private static final Map<String, Integer> FEES = new HashMap<>();

        @Override
        public void define(JobBuilder job) {
            FEES.put("fee", job.intParameter("fee", 1));
            Payments.charge(job, () -> FEES.get("fee"));
        }
    }

    public static final class FeesInAnObject implements Job {
        private static final FeesInAnObject SETTINGS = new FeesInAnObject();
        private long fee;

        @Override
        public void define(JobBuilder job) {
            FeesInAnObject settings = SETTINGS;
            settings.fee = job.intParameter("fee", 1);
            Payments.charge(job, () -> SETTINGS.fee);
        }
    }

    public static final class FeesSetInALambda implements Job {
        private static long fee;

        @Override
        public void define(JobBuilder job) {
            List.of("fee").forEach(name -> fee = job.intParameter(name, 1));
            Payments.charge(job, () -> fee);
        }
    }

    public interface Payments {
        static void charge(JobBuilder job, LongSupplier fee) {
            var events = job.source("events");
            var accounts = job.table("accounts");
            var paid = accounts.integer("paid");
            events.keyBy(events.key("key")).fold("pay", accounts, (_, row, _) -> row.add(paid, fee.getAsLong()));
        }
    }

    public static final class LoggedScores implements Job {
        private static final System.Logger LOG = System.getLogger("scores");
        private static final long[] MODEL = new long[1000];
        private static final Map<String, Integer> DEFAULTS = new HashMap<>();

        @Override
        public void define(JobBuilder job) {
            long[] ends = {MODEL[0], MODEL[999]};
            LOG.log(System.Logger.Level.DEBUG, "{0} to {1}", ends[0], ends[1]);
            job.intParameter("threshold", DEFAULTS.getOrDefault("threshold", 1));
        }
    }

    public static final class Scores implements Job {
        private static final long[] MODEL = new long[1000];

        @Override
        public void define(JobBuilder job) {
            job.intParameter("threshold", MODEL.length);
        }
    }

    public static final class NativeScores implements Job {
        private static int threshold;

        static native int score(int threshold);

        @Override
        public void define(JobBuilder job) {
            threshold = job.intParameter("threshold", threshold);
        }
    }

    @ParameterizedTest
    @ValueSource(classes = {Scores.class, LoggedScores.class, NativeScores.class})
    void theVersionsOfAJarShareItsConstantsAndItsNativeLibrary(Class<?> job) throws IOException {
        byte[] jar = Jars.of(job, job.getName());
        Job first = JarLoader.instantiate(new JobSpec(jar, List.of()));
        Job second = JarLoader.instantiate(new JobSpec(jar, List.of(new JobSpec.Parameter("threshold", "2"))));

        assertThat(second.getClass()).isSameAs(first.getClass()).isNotSameAs(job);
    }

    @ParameterizedTest
    @ValueSource(classes = {Fees.class, FeesInAnArray.class, FeesInAMap.class, FeesInAnObject.class})
    void definingTheSameJarAgainLeavesTheRunningJobAlone(Class<?> job) throws IOException {
        assertThat(paidAfterOtherDefinitions(job)).containsExactly(1L);
    }

    @Test
    void expectedToFailSoItDoesIfALambdaAssignsTheField() throws IOException {
        List<Object> paid = paidAfterOtherDefinitions(FeesSetInALambda.class);
        assertThatThrownBy(() -> assertThat(paid).containsExactly(1L))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("1000");
    }

    private static List<Object> paidAfterOtherDefinitions(Class<?> type) throws IOException {
        byte[] jar = Jars.of(type, type.getName());
        JobSpec running = new JobSpec(jar, List.of());
        JobSpec misspelt =
                new JobSpec(jar, List.of(new JobSpec.Parameter("fee", "1000"), new JobSpec.Parameter("feee", "3")));
        try (Rig rig = new Rig(job -> JarLoader.instantiate(running).define(job), 1, 1);
                OffHeapEngine controller = new OffHeapEngine()) {
            controller.describe(running, rig.catalog);
            assertThatThrownBy(() -> controller.describe(misspelt, rig.catalog)).hasMessageContaining("feee");

            rig.send("events", Packing.pack("ann")).commit();

            return rig.read("accounts", "ann");
        }
    }
}
