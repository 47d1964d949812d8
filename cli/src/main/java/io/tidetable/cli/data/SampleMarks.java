package io.tidetable.cli.data;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Recognises a file that has about three quarters of an earlier one's lines, in their order, wherever the edits are.
 *
 * <p>A file leaves a <em>sketch</em>: a short tag for each window of its {@link LineSample}, in the file's order. It
 * also leaves some <em>anchors</em>, which are named by its lowest windows and hold the sketch's number. A later file
 * looks up its own lowest windows, and compares itself with each sketch that they lead to.
 *
 * <p>A window is one line, unless lines repeat so much that only several together say something.
 */
final class SampleMarks {
    private static final String ANCHOR = "file-anchor-";
    private static final String SKETCH = "file-sketch-";
    private static final int TAG_BITS = 9;
    /** No tag is 0, which ends a sketch, or all ones, which could add up to the offset that closes a stream. */
    private static final int TAGS = (1 << TAG_BITS) - 2;

    private static final int TAGS_IN_REGISTER = 7;
    private static final int SKETCH_REGISTERS = 3;
    private static final int SKETCH_TAGS = SKETCH_REGISTERS * TAGS_IN_REGISTER;
    private static final int LEAST_TAGS = 3;
    private static final int ANCHORS_LEFT = 3;
    /** More than are left, since new lines take some of the lowest places, and other files some of the names. */
    private static final int ANCHORS_SOUGHT = 32;

    /** @param marks the registers that this file is to set, by name */
    record Verdict(boolean edited, Map<String, Long> marks) {}

    private final List<LineSample> samples =
            Stream.of(1, 4, 16).map(LineSample::new).toList();

    void add(long line) {
        for (LineSample sample : samples) sample.add(line);
    }

    /** @param registers gives the values of those names. It is called twice. */
    Verdict judge(Function<List<String>, List<Long>> registers) {
        Map<String, Long> anchors = read(registers, samples.stream().flatMap(sample -> anchors(sample).stream()));
        Map<String, Long> sketches = read(
                registers,
                anchors.values().stream().filter(number -> number > 0).flatMap(SampleMarks::sketchNames));
        boolean edited = false;
        Optional<Map<String, Long>> marks = Optional.empty();
        for (LineSample sample : samples) {
            List<String> usable = new ArrayList<>();
            for (String anchor : anchors(sample)) {
                long number = anchors.getOrDefault(anchor, 0L);
                boolean alike = number > 0
                        && resembles(sample, unpack(sketchNames(number).map(name -> sketches.getOrDefault(name, 0L))));
                edited |= alike;
                if (number == 0 || alike) usable.add(anchor);
            }
            // A file that grows keeps the anchors of its earlier lengths, and so seldom leaves more.
            if (marks.isEmpty() && sample.isTelling())
                marks = Optional.of(marks(
                        sample,
                        usable.stream()
                                .limit(ANCHORS_LEFT)
                                .filter(anchor -> anchors.getOrDefault(anchor, 0L) == 0)
                                .toList()));
        }
        return new Verdict(edited, marks.orElse(Map.of()));
    }

    private static Map<String, Long> read(Function<List<String>, List<Long>> registers, Stream<String> wanted) {
        List<String> names = wanted.distinct().toList();
        List<Long> values = registers.apply(names);
        Map<String, Long> byName = new HashMap<>();
        for (int i = 0; i < names.size(); i++) byName.put(names.get(i), values.get(i));
        return byName;
    }

    private static Map<String, Long> marks(LineSample sample, List<String> freeAnchors) {
        int[] tags = tags(sample, SKETCH_TAGS);
        Map<String, Long> marks = new LinkedHashMap<>();
        if (tags.length < LEAST_TAGS || freeAnchors.isEmpty()) return marks;
        long number = Hashing.komihash5_0().hashStream().putIntArray(tags).getAsLong() >>> 2 | 1;
        List<String> names = sketchNames(number).toList();
        for (int i = 0; i < tags.length; i++)
            marks.merge(
                    names.get(i / TAGS_IN_REGISTER), (long) tags[i] << (i % TAGS_IN_REGISTER * TAG_BITS), Long::sum);
        freeAnchors.forEach(anchor -> marks.put(anchor, number));
        return marks;
    }

    private static int[] unpack(Stream<Long> registers) {
        return registers
                .flatMapToInt(value -> IntStream.range(0, TAGS_IN_REGISTER)
                        .map(place -> (int) (value >>> (place * TAG_BITS)) & ((1 << TAG_BITS) - 1)))
                .filter(tag -> tag > 0)
                .toArray();
    }

    /** A long file does not resemble a very short one just by having its lines. */
    private static boolean resembles(LineSample sample, int[] sketch) {
        long size = Math.max(sketch.length, Math.min(sample.windows(), SKETCH_TAGS));
        return sketch.length >= LEAST_TAGS
                && sharedInOrder(sketch, tags(sample, Integer.MAX_VALUE)) >= size - (size + 2) / 4;
    }

    /** The length of their longest common subsequence. */
    private static int sharedInOrder(int[] some, int[] others) {
        int[] upTo = new int[others.length + 1];
        for (int tag : some) {
            int[] before = Arrays.copyOf(upTo, upTo.length);
            for (int i = 0; i < others.length; i++)
                upTo[i + 1] = tag == others[i] ? before[i] + 1 : Math.max(upTo[i], before[i + 1]);
        }
        return upTo[others.length];
    }

    private static int[] tags(LineSample sample, int most) {
        return sample.uniqueInOrder(most).stream()
                .mapToInt(hash -> 1 + Math.floorMod(hash, TAGS))
                .toArray();
    }

    private static List<String> anchors(LineSample sample) {
        return sample.unique(ANCHORS_SOUGHT).stream()
                .map(hash -> ANCHOR + Long.toHexString(hash))
                .toList();
    }

    private static Stream<String> sketchNames(long number) {
        return IntStream.range(0, SKETCH_REGISTERS).mapToObj(part -> SKETCH + Long.toHexString(number) + "-" + part);
    }
}
