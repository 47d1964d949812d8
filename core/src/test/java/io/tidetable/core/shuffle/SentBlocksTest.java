package io.tidetable.core.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.metadata.Layout;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.engine.Routing;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Here a block is the digits of its partitions, and a layout is the letters of their owners. */
class SentBlocksTest {
    private static final Layout FIRST = layout("aabbcc");

    /** The block of c was small. */
    private final SentBlocks sent = new SentBlocks(
            FIRST,
            split("012345".getBytes(StandardCharsets.US_ASCII), FIRST.routing()),
            BitSet.valueOf(new long[] {0b011}));

    @Test
    void afterAnAbortOnlySmallBlocksAreSentAgain() {
        assertThat(reroute("aabbcc")).containsExactly("keeps + ", "keeps + ", "45");
    }

    @Test
    void theHeirsGetWhatALostOwnerHad() {
        assertThat(reroute("bcbbcc")).containsExactly("keeps + 0", "145");
    }

    @Test
    void anOwnerThatGivesAPartitionAwayKeepsTheRest() {
        assertThat(reroute("adbacc")).containsExactly("keeps some + 3", "1", "keeps some + ", "45");
    }

    @Test
    void aPartitionThatComesBackIsInTheKeptBlock() {
        reroute("abbbcc");

        assertThat(reroute("aabbcc")).containsExactly("keeps + ", "keeps + ", "45");
    }

    @Test
    void anOwnerThatHasBeenAwayGetsItsBlockAgain() {
        reroute("bcbbcc");

        assertThat(reroute("aabbcc")).containsExactly("01", "keeps + ", "45");
    }

    private List<String> reroute(String owners) {
        sent.keepersIn(layout(owners));
        return sent.reroute(layout(owners), SentBlocksTest::split).stream()
                .map(part -> (part.isKept() ? part.gave() ? "keeps some + " : "keeps + " : "")
                        + new String(part.lacked(), StandardCharsets.US_ASCII))
                .toList();
    }

    private static Layout layout(String owners) {
        List<Integer> letters = owners.chars().distinct().boxed().toList();
        List<Peer> peers = letters.stream()
                .map(letter -> new Peer(Character.toString(letter), letter, ""))
                .toList();
        var routing = new Routing(owners.chars().map(letters::indexOf).toArray(), peers.size());
        return new Layout(peers, routing, 0, true, true, false);
    }

    private static List<byte[]> split(byte[] block, Routing routing) {
        return IntStream.range(0, routing.nodes())
                .mapToObj(node -> {
                    var digits = new StringBuilder();
                    for (byte digit : block)
                        if (routing.nodeOfPartition()[digit - '0'] == node) digits.append((char) digit);
                    return digits.toString().getBytes(StandardCharsets.US_ASCII);
                })
                .toList();
    }
}
