package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import io.tidetable.engine.jar.JarLoader;
import io.tidetable.wire.JobSpec;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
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

    /** Loads a library of the JDK that any program may load, as a job loads its own. */
    public static final class NativeFees implements Job {
        static {
            String library = System.getProperty("java.home") + "/lib/libsyslookup.so";
            for (int time = 0; time < 2; time++) {
                if (time == 0) System.load(library);
                else Runtime.getRuntime().load(library);
            }
        }

        @Override
        public void define(JobBuilder job) {
            int fee = job.intParameter("fee", 1);
            Payments.charge(job, () -> fee);
        }
    }

    /** Stands for a job with a large constant, and with objects of its own in thread locals. It tells the test of each copy of its classes. */
    public static final class WatchedFees implements Job {
        static final String COPIES = "tidetable.test.copies";
        static final ThreadLocal<Job> SUPPLIED = ThreadLocal.withInitial(WatchedFees::new);
        private static final ThreadLocal<Job> PLAIN = new ThreadLocal<>();
        private static final ThreadLocal<Job> OVERRIDING = new Overriding();

        static final class Overriding extends ThreadLocal<Job> {
            @Override
            protected Job initialValue() {
                return SUPPLIED.get();
            }
        }

        @Override
        @SuppressWarnings("unchecked")
        public void define(JobBuilder job) {
            ((List<Object>) System.getProperties().get(COPIES)).add(new WeakReference<>(getClass()));
            int fee = job.intParameter("fee", 1);
            Payments.charge(job, () -> {
                PLAIN.set(OVERRIDING.get());
                return PLAIN.get().equals(SUPPLIED.get()) ? fee : 0;
            });
        }
    }

    @ParameterizedTest
    @ValueSource(
            classes = {Fees.class, FeesInAnArray.class, FeesInAMap.class, FeesInAnObject.class, FeesSetInALambda.class})
    void definingTheSameJarAgainLeavesTheRunningJobAlone(Class<?> job) throws IOException {
        assertThat(paidAfterOtherDefinitions(job)).containsExactly(1L);
    }

    @ParameterizedTest
    @ValueSource(classes = {FeesSetInALambda.class, NativeFees.class})
    void aJarIsDeployedTwiceRolledBackAndReplayed(Class<?> job) throws IOException {
        try (Rig rig = chargeUnderFourVersions(job)) {
            rig.recoverAll();
            assertThat(rig.read("accounts", "ann")).containsExactly(112L);
        }
    }

    @Test
    void replacedVersionsLeaveMemoryWhenItIsShortAndComeBackForAReplay() throws IOException {
        List<WeakReference<Class<?>>> copies = new ArrayList<>();
        System.getProperties().put(WatchedFees.COPIES, copies);
        try (Rig rig = chargeUnderFourVersions(WatchedFees.class)) {
            assertThat(rig.engine.shrinkBuffers()).isTrue();
            for (int tries = 0; tries < 10 && loaded(copies) > 1; tries++) System.gc();
            assertThat(loaded(copies)).isOne();

            rig.recoverAll();
            assertThat(rig.read("accounts", "ann")).containsExactly(112L);
        } finally {
            System.getProperties().remove(WatchedFees.COPIES);
        }
    }

    private static long loaded(List<WeakReference<Class<?>>> copies) {
        return copies.stream().filter(copy -> !copy.refersTo(null)).count();
    }

    private static Rig chargeUnderFourVersions(Class<?> job) throws IOException {
        byte[] jar = Jars.of(job, job.getName());
        Rig rig = new Rig(new JobSpec(jar, List.of()));
        rig.send("events", Packing.pack("ann")).commit();
        for (String fee : List.of("10", "100", "1")) {
            rig.deploy(new JobSpec(jar, List.of(new JobSpec.Parameter("fee", fee))));
            rig.send("events", Packing.pack("ann")).commit();
        }
        return rig;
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
