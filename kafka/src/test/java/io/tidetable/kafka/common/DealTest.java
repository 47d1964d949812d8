package io.tidetable.kafka.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DealTest {
    private static final List<String> ROSTER = List.of("a", "b", "c", "d", "e");

    @ParameterizedTest
    @ValueSource(ints = {1, 4, 11, 64})
    void whoeverIsAwayEachPartitionIsInOneShareAndSharesAreEven(int partitions) {
        var topic = new Topic("clicks", "id", partitions);
        everyDeal().forEach(deal -> {
            int readers = deal.readers().size();

            assertThat(ROSTER.stream().flatMap(node -> all(deal.shareOf(node, topic))))
                    .containsExactlyInAnyOrderElementsOf(topic.all());
            assertThat(deal.readers())
                    .allSatisfy(node -> assertThat(deal.shareOf(node, topic).size())
                            .isBetween(partitions / readers, Math.ceilDiv(partitions, readers)));
            assertThat(ROSTER)
                    .filteredOn(node -> deal.shareOf(node, topic).hasFirstPartition())
                    .hasSize(1);
            assertThat(deal.shareOf("stranger", topic).size()).isZero();
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4, 11, 64})
    void aReaderKeepsItsOwnPartitions(int partitions) {
        var topic = new Topic("clicks", "id", partitions);
        var whole = new Deal(ROSTER, ROSTER);

        everyDeal()
                .forEach(deal -> assertThat(deal.readers())
                        .allSatisfy(node -> assertThat(deal.shareOf(node, topic).own())
                                .isEqualTo(whole.shareOf(node, topic).own())));
    }

    private static Stream<Deal> everyDeal() {
        return IntStream.range(1, 1 << ROSTER.size())
                .mapToObj(bits -> new Deal(
                        ROSTER,
                        ROSTER.stream()
                                .filter(node -> (bits >> ROSTER.indexOf(node) & 1) == 1)
                                .toList()));
    }

    private static Stream<TopicPartition> all(Deal.Share share) {
        return Stream.concat(share.own().stream(), share.borrowed().stream());
    }
}
