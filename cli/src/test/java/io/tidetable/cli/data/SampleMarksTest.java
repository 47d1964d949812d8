package io.tidetable.cli.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Many files, each a list of numbers that stand for lines, against registers in a map. */
class SampleMarksTest {
    private static final int FILES = 200;

    /** The low bit of a Random repeats so soon that files of two values would really be copies. */
    private final SplittableRandom random = new SplittableRandom(1);

    private final Map<String, Long> registers = new HashMap<>();

    @ParameterizedTest
    @CsvSource({"3,1,0", "5,1,0", "8,2,0", "20,2,0", "100,3,0", "100,3,100", "5000,100,0", "5000,10,5000"})
    void changedAddedAndRemovedLinesAreFoundWhereverTheyAre(int lines, int edits, int growth) {
        assertThat(missed(() -> drawn(lines, Long.MAX_VALUE), edits, growth)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"1000,50", "5000,5"})
    void soAreEditsAmongLinesThatRepeat(int lines, long values) {
        assertThat(missed(() -> drawn(lines, values), 4, 0)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"20,2", "1000,2", "16,5", "100,5", "1000,5", "10,100", "100,100", "1000,1000"})
    void filesOfTheSameFewValuesAreNew(int lines, long values) {
        assertThat(refused(() -> drawn(lines, values))).isZero();
    }

    @ParameterizedTest
    @CsvSource({"1000,50", "1000,250", "1000,700", "1000,4000"})
    void soAreSortedOnes(int lines, long values) {
        assertThat(refused(() -> drawn(lines, values).stream().sorted().toList()))
                .isZero();
    }

    @Test
    void soAreListsOfTheSamePeopleInAnotherOrder() {
        assertThat(refused(() -> {
                    List<Long> people =
                            new ArrayList<>(LongStream.range(0, 100).boxed().toList());
                    Collections.shuffle(people, random);
                    return people;
                }))
                .isZero();
    }

    @Test
    void aFileThatGrowsInSmallStepsLeavesFewMarks() {
        List<Long> log = drawn(10_000, Long.MAX_VALUE);
        for (int lines = 50; lines <= log.size(); lines += 50) send(log.subList(0, lines));
        assertThat(registers).hasSizeLessThan(100);
    }

    /** By all that can be seen, this is the next day's list, with half of the same people. */
    @Test
    void expectedToFailAFileWithEveryOtherLineChangedIsFound() {
        List<Long> file = drawn(100, Long.MAX_VALUE);
        send(file);
        for (int line = 0; line < file.size(); line += 2) file.set(line, random.nextLong());
        boolean found = send(file);
        assertThatThrownBy(() -> assertThat(found).isTrue()).isInstanceOf(AssertionError.class);
    }

    private long missed(Supplier<List<Long>> files, int edits, int growth) {
        long missed = 0;
        for (int i = 0; i < FILES; i++) {
            List<Long> file = files.get();
            send(file);
            for (int edit = 0; edit < edits; edit++) {
                int place = random.nextInt(file.size());
                switch (random.nextInt(3)) {
                    case 0 -> file.set(place, random.nextLong());
                    case 1 -> file.add(place, random.nextLong());
                    default -> file.remove(place);
                }
            }
            file.addAll(drawn(growth, Long.MAX_VALUE));
            if (!send(file)) missed++;
        }
        return missed;
    }

    private long refused(Supplier<List<Long>> files) {
        return LongStream.range(0, FILES).filter(_ -> send(files.get())).count();
    }

    private List<Long> drawn(int lines, long values) {
        return new ArrayList<>(random.longs(lines, 0, values).boxed().toList());
    }

    /** Returns whether it is taken for an edited copy. */
    private boolean send(List<Long> file) {
        SampleMarks marks = new SampleMarks();
        file.forEach(line -> marks.add(new SplittableRandom(line).nextLong()));
        var verdict = marks.judge(names ->
                names.stream().map(name -> registers.getOrDefault(name, 0L)).toList());
        verdict.marks().forEach(registers::putIfAbsent);
        return verdict.edited();
    }
}
