package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import io.tidetable.engine.job.JarLoader;
import io.tidetable.wire.JobSpec;
import java.io.IOException;
import java.util.List;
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
            var events = job.source("events");
            var accounts = job.table("accounts");
            var paid = accounts.integer("paid");
            events.keyBy(events.key("key")).fold("pay", accounts, (_, row, _) -> row.add(paid, fee));
        }
    }

    public static final class FeesInAnArray implements Job {
        private static final long[] FEE = new long[1];

        @Override
        public void define(JobBuilder job) {
            FEE[0] = job.intParameter("fee", 1);
            var events = job.source("events");
            var accounts = job.table("accounts");
            var paid = accounts.integer("paid");
            events.keyBy(events.key("key")).fold("pay", accounts, (_, row, _) -> row.add(paid, FEE[0]));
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
    @ValueSource(classes = {Scores.class, NativeScores.class})
    void theVersionsOfAJarShareItsConstantsAndItsNativeLibrary(Class<?> job) throws IOException {
        byte[] jar = Jars.of(job, job.getName());
        Job first = JarLoader.instantiate(new JobSpec(jar, List.of()));
        Job second = JarLoader.instantiate(new JobSpec(jar, List.of(new JobSpec.Parameter("threshold", "2"))));

        assertThat(second.getClass()).isSameAs(first.getClass()).isNotSameAs(job);
    }

    @Test
    void definingTheSameJarAgainLeavesTheRunningJobAlone() throws IOException {
        byte[] jar = Jars.of(Fees.class, Fees.class.getName());
        JobSpec running = new JobSpec(jar, List.of());
        JobSpec misspelt =
                new JobSpec(jar, List.of(new JobSpec.Parameter("fee", "1000"), new JobSpec.Parameter("feee", "3")));
        try (Rig rig = new Rig(job -> JarLoader.instantiate(running).define(job), 1, 1);
                OffHeapEngine controller = new OffHeapEngine()) {
            assertThatThrownBy(() -> controller.describe(misspelt, rig.catalog)).hasMessageContaining("feee");
            controller.describe(running, rig.catalog);

            rig.send("events", Packing.pack("ann")).commit();

            assertThat(rig.read("accounts", "ann")).containsExactly(1L);
        }
    }

    @Test
    void expectedToFailARefusedDeployLeavesAnObjectInAStaticFieldAlone() throws IOException {
        byte[] jar = Jars.of(FeesInAnArray.class, FeesInAnArray.class.getName());
        JobSpec running = new JobSpec(jar, List.of());
        JobSpec misspelt =
                new JobSpec(jar, List.of(new JobSpec.Parameter("fee", "1000"), new JobSpec.Parameter("feee", "3")));
        try (Rig rig = new Rig(job -> JarLoader.instantiate(running).define(job), 1, 1);
                OffHeapEngine controller = new OffHeapEngine()) {
            assertThatThrownBy(() -> controller.describe(misspelt, rig.catalog)).hasMessageContaining("feee");

            rig.send("events", Packing.pack("ann")).commit();

            assertThatThrownBy(() -> assertThat(rig.read("accounts", "ann")).containsExactly(1L))
                    .isInstanceOf(AssertionError.class)
                    .hasMessageContaining("1000");
        }
    }
}
