package io.tidetable.core.idempotency;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.core.idempotency.IdempotencyTable.Answer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class AnswersTest {
    private static final long LIFE = 400;

    private final CheckedBlocks memory = new CheckedBlocks();
    private final Answers answers = new Answers(memory);

    private Answer add(long id, long stamp, long life) {
        long[] entry = {7, id, ~id, stamp, id, stamp + life, RowTag.NONE};
        answers.add(entry, 0, Fingerprints.of(7, id));
        return IdEntries.answerAt(entry, 0);
    }

    private void expire(long epoch) {
        answers.dropWhile(page -> page.expires < epoch, _ -> {});
    }

    @Test
    void eachIsFoundForItsLifeAndGoneSoonAfterWhateverTheRateAndTheOtherLives() {
        var random = new SplittableRandom(1);
        List<Answer> all = new ArrayList<>();
        for (long epoch = 1; epoch <= 3000; epoch++) {
            for (int left = random.nextInt(epoch % 1000 < 200 ? 1000 : 3); left > 0; left--)
                all.add(add(all.size(), epoch, random.nextInt(100) == 0 ? 1 + random.nextInt(5000) : LIFE));
            expire(epoch);
            assertThat(memory.usedBytes()).isEqualTo(answers.bytes());
            if (epoch % 250 != 0) continue;
            long now = epoch;
            assertThat(all.stream().filter(answer -> !isRight(answer, now))).isEmpty();
        }
        expire(10_000);
        assertThat(memory.usedBytes()).isZero();
    }

    private boolean isRight(Answer answer, long epoch) {
        Answer found = answers.find(7, answer.position(), 0);
        if (found == null) return answer.expires() < epoch;
        return found.equals(answer) && epoch <= answer.stamp() + 3 * (answer.expires() - answer.stamp());
    }

    @Test
    void aSteadyStreamTakesUnderNinetyBytesAnAnswerAndTheMemoryShrinksWithTheRate() {
        long id = 0;
        for (int perEpoch : List.of(500, 20)) {
            long start = perEpoch == 500 ? 0 : 3 * LIFE;
            for (long epoch = start + 1; epoch <= start + 3 * LIFE; epoch++) {
                for (int i = 0; i < perEpoch; i++) add(id++, epoch, LIFE);
                expire(epoch);
            }
            assertThat(answers.bytes()).isLessThan((perEpoch == 500 ? 90L : 180L) * perEpoch * LIFE);
        }
    }

    @Test
    void pagesAreAsFullWhenOnlyEveryOtherEpochCounts() {
        var random = new SplittableRandom(1);
        long id = 0;
        for (long epoch = 1; epoch <= 6 * LIFE; epoch++) {
            for (int left = random.nextInt(7); left > 0; left--) add(id++, epoch, LIFE);
            expire(epoch - LIFE);
        }

        assertThat(answers.bytes()).isLessThan(90 * id / 3);
    }

    @Test
    void aNewIdLeadsToHardlyAnyAddressHoweverManyThereAre() {
        var index = new AnswerIndex(memory, _ -> true);
        for (int id = 1; id <= 1_000_000; id++) index.add(Fingerprints.of(7, id), id);

        List<Integer> visited = new ArrayList<>();
        LongStream.rangeClosed(1, 100_000).forEach(id -> index.forEachAddress(Fingerprints.of(8, id), visited::add));

        assertThat(visited).hasSizeLessThan(100);
    }

    @Test
    void anIdThatWasAddedTwiceHasItsFirstAnswerUnlessALaterExpiryIsAskedFor() {
        Answer first = add(1, 1, LIFE);
        Answer second = add(1, 300, LIFE);

        assertThat(answers.find(7, 1, 0)).isEqualTo(first);
        assertThat(answers.find(7, 1, second.expires())).isEqualTo(second);
    }

    @Test
    void aSliceKeepsItsPageUntilItIsClosed() {
        Answer answer = add(1, 1, LIFE);
        var slice = new IdSlice(answers.pages().findFirst().orElseThrow());
        expire(1000);

        List<Answer> read = new ArrayList<>();
        slice.forEach(entry -> read.add(entry.answer()));
        assertThat(read).containsExactly(answer);

        slice.close();
        slice.close();
        assertThat(memory.usedBytes()).isZero();
        assertThatThrownBy(() -> slice.encode(0)).isInstanceOf(IdSlice.ClosedException.class);
    }
}
