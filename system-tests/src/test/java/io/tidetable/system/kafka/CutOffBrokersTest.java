package io.tidetable.system.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** P6: reads are stale whenever a broker that is cut off from Kafka's controller may be hiding records. Broker 1 leads at first. */
class CutOffBrokersTest extends KafkaFixture {
    private StubBroker one;
    private StubBroker two;
    private StubBroker three;

    @BeforeEach
    void startStubs() throws IOException {
        one = new StubBroker(1, topic);
        two = new StubBroker(2, topic);
        three = new StubBroker(3, topic);
    }

    @AfterEach
    void stopStubs() throws IOException {
        for (StubBroker stub : List.of(one, two, three)) stub.close();
    }

    @Test
    void aDeposedBrokerIsNotBelievedThoughItIsTheOnlyOneNamed() throws Exception {
        readFrom(one, two);

        two.end = 5;
        two.leader = 2;
        two.listed = List.of(two);
        requireStale(true);

        two.end = 0;
        awaitStale(false);
    }

    @Test
    void aDeadBrokerThatIsNamedButNotListedHasNoSay() throws Exception {
        one.listed = List.of(one);
        two.close();
        readThrough(two.address() + "," + one.address());
        requireStale(false);
    }

    @Test
    void aBrokerThatIsTheOnlyOneInReachDoesNotSpeakForThoseThatItLists() throws Exception {
        readFrom(one, two);

        two.close();
        requireStale(true);
        awaitProblem("[" + two.address() + "] do not answer");

        // One that hears from the controller stops listing a dead broker.
        one.listed = List.of(one);
        awaitStale(false);
    }

    /** Two brokers are cut off from the controller and from the third, which leads now. They look as if that had just died. */
    @Test
    void mostBrokersAreBelievedOnlyWhileTheControllerAnswersThroughThem() throws Exception {
        readFrom(one, two, three);

        three.close();
        requireStale(false);
        one.fromController = two.fromController = Errors.CLUSTER_AUTHORIZATION_FAILED;
        requireStale(false);

        one.fromController = two.fromController = Errors.REQUEST_TIMED_OUT;
        requireStale(true);
    }

    @Test
    void brokersThatEachListOnlyThemselvesAreNotBelieved() throws Exception {
        one.listed = List.of(one);
        two.listed = List.of(two);
        two.leader = 2;
        deploy("bootstrap.servers", one.address() + "," + two.address());
        awaitStarts(1);
        requireStale(true);
        awaitProblem("do not know of each other");
    }

    /** The controller has yet to fence the broker that it cannot reach, so all still list it. */
    @Test
    void brokersThatDifferOnTheTopicAreNotBelievedUntilOneIsLeftOut() throws Exception {
        readFrom(one, two);

        two.partitions = 2;
        requireStale(true);
        two.partitions = 1;
        awaitStale(false);

        two.leader = 2;
        requireStale(true);
        awaitProblem("the brokers differ");

        two.listed = List.of(two);
        awaitStale(false);
    }

    private void readFrom(StubBroker... brokers) {
        for (StubBroker stub : brokers) stub.listed = List.of(brokers);
        readThrough(one.address());
    }

    private void readThrough(String addresses) {
        deploy("bootstrap.servers", addresses);
        awaitStarts(1);
        awaitStale(false);
    }

    /** Every read of one second, from the moment by which the last change must have been noticed. */
    private static void requireStale(boolean stale) throws InterruptedException {
        Thread.sleep(NOTICE);
        for (int i = 0; i < 20; i++) {
            assertThat(client.session().get("videos", "v").stale()).isEqualTo(stale);
            Thread.sleep(Duration.ofMillis(50));
        }
    }
}
