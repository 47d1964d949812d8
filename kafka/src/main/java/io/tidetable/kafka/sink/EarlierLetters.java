package io.tidetable.kafka.sink;

import io.tidetable.client.OutputCursor;
import io.tidetable.client.OutputPage;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The records that have a dead letter for a writer's topic when that writer starts. A letter commits before the cursor passes its
 * record, so an earlier writer may have stopped between the two. Such a record reaches the topic only by a resend.
 */
final class EarlierLetters {
    private final Set<RecordPlace> places = new HashSet<>();
    private final Set<RefusedRecord> withoutPlace = new HashSet<>();
    private final Optional<RecordPlace> newest;

    /** @param newest that of the output's newest letter. The causes of 0.7.0 name no place, and only that letter can be ahead. */
    EarlierLetters(List<SinkResends.Letter> letters, Optional<RecordPlace> newest) {
        this.newest = newest;
        for (SinkResends.Letter letter : letters)
            new LetterCause(letter.cause())
                    .place()
                    .ifPresentOrElse(places::add, () -> withoutPlace.add(letter.record()));
    }

    /** The index of the page's first record that has a letter. */
    OptionalInt firstIn(OutputPage page) {
        if (places.isEmpty() && withoutPlace.isEmpty()) return OptionalInt.empty();
        List<RecordPlace> onPage = RecordPlace.of(page);
        return IntStream.range(0, onPage.size())
                .filter(i -> places.contains(onPage.get(i))
                        || (newest.equals(Optional.of(onPage.get(i)))
                                && withoutPlace.contains(
                                        RefusedRecord.of(page.records().get(i)))))
                .findFirst();
    }

    boolean anyIsAheadOf(OutputCursor cursor) {
        return places.stream().anyMatch(place -> place.isAheadOf(cursor))
                || (!withoutPlace.isEmpty()
                        && newest.filter(place -> place.isAheadOf(cursor)).isPresent());
    }
}
