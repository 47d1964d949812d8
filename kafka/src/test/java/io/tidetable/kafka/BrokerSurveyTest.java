package io.tidetable.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.DescribeQuorumResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class BrokerSurveyTest {
    private static final Uuid TOPIC_ID = new Uuid(1, 2);

    private volatile int partitions;
    private volatile Errors fromController = Errors.NONE;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final Stub one = new Stub(1);
    private final Stub two = new Stub(2);

    BrokerSurveyTest() throws IOException {}

    @AfterEach
    void stop() throws IOException {
        var _ = threads.shutdownNow();
        one.server.close();
        two.server.close();
    }

    @Test
    void clientsAreSteeredPastADeposedBrokerThoughItIsTheOnlyOneNamed() throws Exception {
        one.listed = two.listed = List.of(one, two);
        Map<String, String> settings = Map.of("bootstrap.servers", one.address());
        try (var survey = new BrokerSurvey(settings, null)) {
            assertThat(survey.ask(BrokerSurvey.TIMEOUT).steer(settings)).isEqualTo(settings);
            two.listed = List.of(two);
            assertThat(survey.ask(BrokerSurvey.TIMEOUT).steer(settings))
                    .containsEntry("bootstrap.servers", two.address());
        }
        
    }

    @Test
    void newClientsOfSourcesAndSinksOutliveTheOnlyBrokerThatIsNamed() throws Exception {
        one.listed = two.listed = List.of(one, two);
        Map<String, String> settings = Map.of("bootstrap.servers", one.address());
        
        try (var survey = new BrokerSurvey(settings, null)) {
            survey.ask(BrokerSurvey.TIMEOUT);
            assertThat(List.of(survey.steer(settings))).containsOnly(settings);

            one.die();
            two.listed = List.of(two);
            survey.ask(BrokerSurvey.TIMEOUT);
            assertThat(survey.steer(settings)).containsEntry("bootstrap.servers", two.address());
            
        }
    }

    @Test
    void aDeadBrokerHasNoSay() throws Exception {
        one.listed = List.of(one, two);
        two.server.close();
        assertThat(BrokerSurvey.once(Map.of("bootstrap.servers", two.address() + "," + one.address()))
                        .agreed())
                .containsExactlyInAnyOrder(one.address(), two.address());
    }

    @Test
    void aBrokerThatIsTheOnlyOneInReachDoesNotSpeakForThoseThatItLists() throws Exception {
        one.listed = List.of(one, two);
        two.server.close();
        Map<String, String> settings = Map.of("bootstrap.servers", one.address());
        assertThat(BrokerSurvey.once(settings).isOfMinority()).isTrue();
        // One that hears from the controller stops listing a dead broker.
        one.listed = List.of(one);
        assertThat(BrokerSurvey.once(settings).isOfMinority()).isFalse();
    }

    /** Two brokers are cut off from the controller and from the third, which leads now. They look as if that had just died. */
    @Test
    void mostBrokersAreBelievedOnlyWhileTheControllerAnswersThroughThem() throws Exception {
        var three = new Stub(3);
        three.server.close();
        one.listed = two.listed = List.of(one, two, three);
        try (var survey = new BrokerSurvey(Map.of("bootstrap.servers", one.address()), null)) {
            for (Errors answer : List.of(Errors.NONE, Errors.CLUSTER_AUTHORIZATION_FAILED)) {
                fromController = answer;
                assertThat(survey.ask(BrokerSurvey.TIMEOUT).mayBeOutdated()).isFalse();
            }
        }
        fromController = Errors.REQUEST_TIMED_OUT;
        BrokerSurvey.Verdict verdict = BrokerSurvey.once(Map.of("bootstrap.servers", one.address()));
        assertThat(verdict.unheard()).containsExactly(three.address());
        assertThat(verdict.mayBeOutdated()).isTrue();
    }

    @Test
    void brokersThatEachListOnlyThemselvesAreNotBelieved() throws Exception {
        one.listed = List.of(one);
        two.listed = List.of(two);
        Map<String, String> settings = Map.of("bootstrap.servers", one.address() + "," + two.address());
        BrokerSurvey.Verdict verdict = BrokerSurvey.once(settings);
        assertThatIllegalStateException().isThrownBy(() -> verdict.steer(settings));
    }

    @Test
    void oneQuestionToEachBrokerAlsoDescribesTheTopicUnlessAnyIsInDispute() throws Exception {
        one.listed = two.listed = List.of(one, two);
        try (var survey = new BrokerSurvey(Map.of("bootstrap.servers", one.address()), "clicks")) {
            for (int count : List.of(1, 2)) {
                partitions = count;
                long beforeNanos = System.nanoTime();
                survey.ask(BrokerSurvey.TIMEOUT);
                BrokerSurvey.Sighting seen = survey.sighting().orElseThrow();
                assertThat(seen.topic()).isEqualTo(new Topic("clicks", TOPIC_ID.toString(), partitions));
                assertThat(seen.askedNanos()).isBetween(beforeNanos, System.nanoTime());
            }
            two.listed = List.of(two);
            survey.ask(BrokerSurvey.TIMEOUT);
            assertThat(survey.sighting()).isEmpty();
        }
    }

    /** The controller has yet to fence the broker that it cannot reach, so all still list it. */
    @Test
    void brokersThatDifferOnTheTopicAreNotBelievedUntilOneIsLeftOut() throws Exception {
        partitions = 1;
        one.listed = two.listed = List.of(one, two);
        try (var survey = new BrokerSurvey(Map.of("bootstrap.servers", one.address()), "clicks")) {
            assertThat(survey.ask(BrokerSurvey.TIMEOUT).mayBeOutdated()).isFalse();
            two.morePartitions = 1;
            assertThat(survey.ask(BrokerSurvey.TIMEOUT).mayBeOutdated()).isTrue();
            two.morePartitions = 0;
            two.leaderEpoch = 1;
            assertThat(survey.ask(BrokerSurvey.TIMEOUT).mayBeOutdated()).isTrue();
            two.listed = List.of(two);
            assertThat(survey.ask(BrokerSurvey.TIMEOUT).mayBeOutdated()).isFalse();
        }
    }

    /** Speaks just enough of Kafka's protocol to list brokers, describe topics and answer for the controller. */
    private final class Stub {
        final int id;
        final ServerSocket server = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
        final List<Socket> sockets = new CopyOnWriteArrayList<>();
        volatile List<Stub> listed = List.of();
        volatile int morePartitions;
        volatile int leaderEpoch;

        Stub(int id) throws IOException {
            this.id = id;
            var _ = threads.submit(() -> {
                while (true) {
                    Socket socket = server.accept();
                    sockets.add(socket);
                    var _ = threads.submit(() -> serve(socket));
                }
            });
        }

        void die() throws IOException {
            server.close();
            for (Socket socket : sockets) socket.close();
        }

        String address() {
            return "127.0.0.1:" + server.getLocalPort();
        }

        private Void serve(Socket socket) throws IOException {
            try (socket) {
                var in = new DataInputStream(socket.getInputStream());
                var out = new DataOutputStream(socket.getOutputStream());
                while (true) {
                    ByteBuffer request = ByteBuffer.wrap(in.readNBytes(in.readInt()));
                    RequestHeader asked = RequestHeader.parse(request);
                    ResponseHeader header = asked.toResponseHeader();
                    ByteBuffer bytes = RequestUtils.serialize(
                            header.data(), header.headerVersion(), answer(asked, request), asked.apiVersion());
                    out.writeInt(bytes.remaining());
                    out.write(bytes.array(), bytes.arrayOffset(), bytes.remaining());
                }
            }
        }

        private ApiMessage answer(RequestHeader asked, ByteBuffer body) {
            if (asked.apiKey() == ApiKeys.API_VERSIONS) {
                var versions = new ApiVersionsResponseData();
                versions.apiKeys().add(ApiVersionsResponse.toApiVersion(ApiKeys.METADATA));
                versions.apiKeys().add(ApiVersionsResponse.toApiVersion(ApiKeys.DESCRIBE_QUORUM));
                return versions;
            }
            if (asked.apiKey() == ApiKeys.DESCRIBE_QUORUM)
                return new DescribeQuorumResponseData().setErrorCode(fromController.code());
            var metadata = new MetadataResponseData();
            for (Stub broker : listed)
                metadata.brokers()
                        .add(new MetadataResponseData.MetadataResponseBroker()
                                .setNodeId(broker.id)
                                .setHost("127.0.0.1")
                                .setPort(broker.server.getLocalPort()));
            var question = new MetadataRequestData(new ByteBufferAccessor(body), asked.apiVersion());
            assertThat(question.allowAutoTopicCreation()).isFalse();
            for (var named : question.topics()) {
                var topic = new MetadataResponseData.MetadataResponseTopic()
                        .setName(named.name())
                        .setTopicId(TOPIC_ID);
                for (int i = 0; i < partitions + morePartitions; i++)
                    topic.partitions()
                            .add(new MetadataResponseData.MetadataResponsePartition()
                                    .setPartitionIndex(i)
                                    .setLeaderEpoch(leaderEpoch));
                metadata.topics().add(topic);
            }
            return metadata;
        }
    }
}
