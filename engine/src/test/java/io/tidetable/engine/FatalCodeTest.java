package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import io.tidetable.wire.JobSpec;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiPredicate;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Code that would end its process fails only its record. */
class FatalCodeTest {
    private static final Map<String, String> CAUSES = Map.of(
            "array",
            "heap",
            "matrix",
            "heap",
            "string",
            "OutOfMemoryError",
            "exit",
            "exit code 7",
            "halt",
            "exit code 8",
            "reflection",
            "through reflection",
            "reference",
            "exit code 9",
            "handle",
            "exit code 10",
            "static handle",
            "exit code 11",
            "bound handle",
            "exit code 12");

    public static final class Fatal implements Job {
        /** The system property that counts the calls for which the heap is still short. */
        static final String SHORTAGES = "tidetable.test.shortages";

        private static final ReentrantLock LOCK = new ReentrantLock();

        /** It is first used after an allocation has been refused. */
        private static final class Late {
            static final String[] NAMES = new String[10_000];
        }

        @Override
        public void define(JobBuilder job) {
            String place = job.parameter("place", "");
            String way = job.parameter("way", "");
            BiPredicate<String, String> pass = (at, key) -> !at.equals(place) || !key.equals("bad") || fail(way) >= 0;
            var _ = pass.test("define", "bad");
            if (generate() != null) throw new AssertionError();
            var events = job.source("events");
            var key = events.key("key");
            var mapped = job.schema("mapped");
            var name = mapped.string("name");
            var counts = job.table("counts");
            var count = counts.integer("count");
            events.filter(event -> pass.test("filter", event.get(key)))
                    .map(mapped, (event, to) -> to.set(name, pass.test("map", event.get(key)) ? event.get(key) : ""))
                    .keyBy(name)
                    .fold("count", counts, (event, row, _) -> {
                        if (event.get(name).equals("ann") && (LOCK.isHeldByCurrentThread() || Late.NAMES.length == 0))
                            return;
                        row.add(count, 1);
                        var _ = pass.test("fold", event.get(name));
                    });
            var alarms = job.table("alarms");
            var alarm = alarms.timer("alarm");
            events.keyBy(key)
                    .combine((into, _) -> {
                        var _ = pass.test("combine", into.get(key));
                    })
                    .fold("arm", alarms, (_, row, context) -> row.setTimer(alarm, context.timeMillis() + 1));
            alarm.onFire("ring", (timer, _, _) -> {
                var _ = pass.test("timer", timer.get(alarm.key()));
            });
            var changes = counts.changes();
            changes.filter(change -> pass.test("changes", change.get(changes.key())))
                    .keyBy(changes.key())
                    .fold("note", job.table("notes"), (_, _, _) -> {});
        }

        /** Its result must be left alone, although a method of {@link Stream} has that name. */
        private static @Nullable Stream<String> generate() {
            return null;
        }

        private static void exitThroughHandle(String way) {
            MethodType type = MethodType.methodType(void.class, int.class);
            MethodHandles.Lookup lookup = MethodHandles.lookup();
            try {
                switch (way) {
                    case "handle" ->
                        lookup.findVirtual(Runtime.class, "halt", type).invokeExact(Runtime.getRuntime(), 10);
                    case "static handle" ->
                        lookup.findStatic(System.class, "exit", type).invokeExact(11);
                    default -> lookup.bind(Runtime.getRuntime(), "halt", type).invokeExact(12);
                }
            } catch (Throwable e) {
                throw new LinkageError(e.getMessage(), e);
            }
        }

        private static int fail(String way) {
            int huge = Integer.MAX_VALUE;
            IntConsumer exit = Runtime.getRuntime()::exit;
            switch (way) {
                case "array" -> huge = new long[huge].length;
                case "matrix" -> huge = new double[huge][1 << 20].length;
                case "tidy" -> {
                    LOCK.lock();
                    try {
                        return fail("matrix");
                    } finally {
                        for (int i = 0; i < Late.NAMES.length; i++) Late.NAMES[i] = "name " + i;
                        LOCK.unlock();
                    }
                }
                case "string" -> huge = "ab".repeat(huge).length();
                case "exit" -> System.exit(7);
                case "halt" -> Runtime.getRuntime().halt(8);
                case "reflection" -> {
                    try {
                        Runtime.class.getMethod("halt", int.class).invoke(Runtime.getRuntime(), 1);
                    } catch (ReflectiveOperationException e) {
                        throw new LinkageError(e.getMessage(), e);
                    }
                }
                case "reference" -> exit.accept(9);
                case "handle", "static handle", "bound handle" -> exitThroughHandle(way);
                case "for a while" -> {
                    if (System.getProperties().get(SHORTAGES) instanceof AtomicInteger left
                            && left.getAndDecrement() > 0) return fail("matrix");
                }
                default -> {
                    try {
                        return fail("matrix");
                    } catch (OutOfMemoryError _) {
                        return 0;
                    }
                }
            }
            return huge;
        }
    }

    static Stream<Arguments> placesAndWays() {
        return Stream.of("filter", "map", "fold", "combine", "timer", "changes")
                .flatMap(place -> CAUSES.keySet().stream().sorted().map(way -> Arguments.of(place, way)));
    }

    @ParameterizedTest
    @MethodSource("placesAndWays")
    void theRecordBecomesADeadLetterThatAReplayKeeps(String place, String way) throws IOException {
        assertThat(soleLetter(place, way)).containsPattern(CAUSES.get(way) + "|VM limit");
    }

    @ParameterizedTest
    @ValueSource(strings = {"filter", "map", "fold", "combine", "timer", "changes"})
    void codeThatCatchesTheLackOfHeapFailsAllTheSame(String place) throws IOException {
        assertThat(soleLetter(place, "caught")).contains("caught the error");
    }

    @Test
    void aFoldThatLacksHeapCanStillTidyUpAndLoadClasses() throws IOException {
        assertThat(soleLetter("fold", "tidy")).contains("can be spared");
    }

    @ParameterizedTest
    @ValueSource(strings = {"matrix", "string", "exit", "halt"})
    void aJobWhoseDefineDoesSoIsRefused(String way) {
        assertThatThrownBy(() -> new Rig(spec("define", way)))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(CAUSES.get(way));
    }

    @Test
    void aReplayWaitsOutALackOfHeap() throws IOException {
        try (Rig rig = new Rig(spec("fold", "for a while"))) {
            rig.send("events", Packing.pack("bad")).commit();
            var left = new AtomicInteger(3);
            System.getProperties().put(Fatal.SHORTAGES, left);

            rig.recoverAll();

            assertThat(left).hasNegativeValue();
            assertThat(rig.read("counts", "bad")).containsExactly(1L);
            assertThat(rig.scan("dead_letters", rig.committed)).isEmpty();
        } finally {
            System.getProperties().remove(Fatal.SHORTAGES);
        }
    }

    private static String soleLetter(String place, String way) throws IOException {
        try (Rig rig = new Rig(spec(place, way))) {
            byte[] second = Packing.pack(place.equals("combine") ? "bad" : "bob");
            rig.send("events", Packing.pack("bad"), second, Packing.pack("ann")).commit();
            rig.send("events", Packing.pack("ann")).commit();
            var counts = rig.scan("counts", rig.committed);

            rig.recoverAll();

            assertThat(rig.scan("counts", rig.committed)).isEqualTo(counts).containsEntry("ann", List.of(2L));
            var letters = List.copyOf(rig.scan("dead_letters", rig.committed).values());
            assertThat(letters).hasSize(1);
            return letters.getFirst().getFirst().toString();
        }
    }

    private static JobSpec spec(String place, String way) throws IOException {
        return new JobSpec(
                Jars.of(Fatal.class, Fatal.class.getName()),
                List.of(new JobSpec.Parameter("place", place), new JobSpec.Parameter("way", way)));
    }
}
