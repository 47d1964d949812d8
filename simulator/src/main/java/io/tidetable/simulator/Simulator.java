package io.tidetable.simulator;

import io.tidetable.simulator.weather.Climate;
import io.tidetable.simulator.weather.Kind;
import io.tidetable.simulator.weather.Report;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** The command line; see {@code docs/contributing/testing.md}. */
public final class Simulator {
    private static final String USAGE = """
            usage: simulate run FIRST COUNT [THREADS [MOST_FAILURES]]   runs that range of seeds
                   simulate replay SEED                                 prints one seed's trace
                   simulate weather NODES [SECONDS] [KINDS] [SETTINGS]  measures what users see under faults and sick machines
                   simulate scale NODES [PARTITIONS [STREAMS [EVENTS]]] counts packets and bytes, and times epochs""";

    private static final String NUMBER = "[0-9]{1,9}";

    private Simulator() {}

    public static void main(String[] args) throws InterruptedException {
        System.exit(execute(args));
    }

    private static int execute(String[] args) throws InterruptedException {
        boolean replay = args.length > 0 && args[0].equals("replay");
        System.setProperty("org.slf4j.simpleLogger.logFile", "System.out");
        System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", replay ? "info" : "off");
        if (args.length >= 2 && args[0].equals("weather"))
            return weather(List.of(args).subList(1, args.length));
        if (args.length < 2 || !Arrays.stream(args).skip(1).allMatch(number -> number.matches(NUMBER))) return usage();
        int[] numbers = Arrays.stream(args).skip(1).mapToInt(Integer::parseInt).toArray();
        if (replay) return replay(numbers[0]);
        if (args[0].equals("scale")) {
            var shape = new Scale.Shape(
                    numbers[0],
                    numbers.length > 1 ? numbers[1] : 4096,
                    numbers.length > 2 ? numbers[2] : numbers[0],
                    numbers.length > 3 ? numbers[3] : 20_000);
            try (Scale scale = new Scale(shape)) {
                scale.measure(System.out);
            }
            return 0;
        }
        if (!args[0].equals("run") || numbers.length < 2) return usage();
        int threads = numbers.length > 2 ? numbers[2] : Runtime.getRuntime().availableProcessors();
        int mostFailures = numbers.length > 3 ? numbers[3] : Integer.MAX_VALUE;
        return new Sweep(System.out).run(numbers[0], numbers[1], threads, mostFailures) ? 0 : 1;
    }

    private static int weather(List<String> words) {
        List<Integer> numbers = words.stream()
                .limit(2)
                .takeWhile(word -> word.matches(NUMBER))
                .map(Integer::parseInt)
                .toList();
        List<String> rest = words.subList(numbers.size(), words.size());
        int seconds = numbers.size() > 1 ? numbers.get(1) : 90;
        List<Kind> kinds;
        Climate climate;
        try {
            if (numbers.isEmpty() || numbers.getFirst() < 5 || seconds == 0)
                throw new IllegalArgumentException("give at least 5 nodes, and at least 1 second");
            kinds = rest.stream()
                    .filter(word -> !word.contains("="))
                    .map(Kind::named)
                    .toList();
            climate =
                    Climate.of(rest.stream().filter(word -> word.contains("=")).toList());
        } catch (IllegalArgumentException e) {
            System.err.println(e.getMessage());
            return usage();
        }
        System.out.println(Report.heading());
        for (Kind kind : kinds.isEmpty() ? List.of(Kind.values()) : kinds)
            System.out.println(
                    Weather.measure(numbers.getFirst(), seconds, kind, climate).row());
        return 0;
    }

    private static int replay(long seed) {
        Outcome outcome = Run.of(seed, System.out::println);
        System.out.printf(Locale.ROOT, "trace hash %016x%n", outcome.traceHash());
        if (outcome.failure() == null) return 0;
        outcome.failure().printStackTrace(System.out);
        return 1;
    }

    private static int usage() {
        System.err.println(USAGE);
        return 2;
    }
}
