package io.tidetable.system.kafka;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.DescribeQuorumResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;

/** Speaks just enough of Kafka's protocol to serve one empty topic, with whatever view of the cluster a test gives it. */
final class StubBroker implements AutoCloseable {
    private static final Uuid TOPIC_ID = new Uuid(1, 2);

    volatile List<StubBroker> listed = List.of();
    volatile int partitions = 1;
    volatile int leader = 1;
    volatile Errors fromController = Errors.NONE;

    /** The end that it gives for each partition. It never sends the records. */
    volatile long end;

    private final int id;
    private final String topic;
    private final ServerSocket server = new ServerSocket(0, 100, InetAddress.getLoopbackAddress());
    private final List<Socket> sockets = new CopyOnWriteArrayList<>();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

    StubBroker(int id, String topic) throws IOException {
        this.id = id;
        this.topic = topic;
        var _ = threads.submit(() -> {
            while (true) {
                Socket socket = server.accept();
                sockets.add(socket);
                var _ = threads.submit(() -> serve(socket));
            }
        });
    }

    String address() {
        return "127.0.0.1:" + server.getLocalPort();
    }

    private Void serve(Socket socket) throws IOException, InterruptedException {
        try (socket) {
            socket.setTcpNoDelay(true);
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

    private ApiMessage answer(RequestHeader asked, ByteBuffer body) throws InterruptedException {
        return switch (asked.apiKey()) {
            case API_VERSIONS -> versions();
            case METADATA -> metadata();
            case DESCRIBE_QUORUM -> quorum();
            case LIST_OFFSETS -> offsets(new ListOffsetsRequestData(new ByteBufferAccessor(body), asked.apiVersion()));
            case FETCH -> {
                Thread.sleep(100);
                yield new FetchResponseData();
            }
            default -> throw new IllegalArgumentException(asked.toString());
        };
    }

    private static ApiMessage versions() {
        var versions = new ApiVersionsResponseData();
        for (ApiKeys key : List.of(
                ApiKeys.API_VERSIONS, ApiKeys.METADATA, ApiKeys.DESCRIBE_QUORUM, ApiKeys.LIST_OFFSETS, ApiKeys.FETCH))
            versions.apiKeys().add(ApiVersionsResponse.toApiVersion(key));
        return versions;
    }

    private ApiMessage metadata() {
        var metadata = new MetadataResponseData().setClusterId("stubs").setControllerId(id);
        for (StubBroker broker : listed)
            metadata.brokers()
                    .add(new MetadataResponseData.MetadataResponseBroker()
                            .setNodeId(broker.id)
                            .setHost("127.0.0.1")
                            .setPort(broker.server.getLocalPort()));
        var described =
                new MetadataResponseData.MetadataResponseTopic().setName(topic).setTopicId(TOPIC_ID);
        for (int i = 0; i < partitions; i++)
            described
                    .partitions()
                    .add(new MetadataResponseData.MetadataResponsePartition()
                            .setPartitionIndex(i)
                            .setLeaderId(leader));
        metadata.topics().add(described);
        return metadata;
    }

    private ApiMessage quorum() {
        return new DescribeQuorumResponseData()
                .setErrorCode(fromController.code())
                .setTopics(List.of(new DescribeQuorumResponseData.TopicData()
                        .setTopicName("__cluster_metadata")
                        .setPartitions(List.of(new DescribeQuorumResponseData.PartitionData()))));
    }

    private ApiMessage offsets(ListOffsetsRequestData asked) {
        var found = new ListOffsetsResponseData.ListOffsetsTopicResponse().setName(topic);
        for (var partition : asked.topics().getFirst().partitions())
            found.partitions()
                    .add(new ListOffsetsResponseData.ListOffsetsPartitionResponse()
                            .setPartitionIndex(partition.partitionIndex())
                            .setOffset(end));
        return new ListOffsetsResponseData().setTopics(List.of(found));
    }

    @Override
    public void close() throws IOException {
        server.close();
        var _ = threads.shutdownNow();
        for (Socket socket : sockets) socket.close();
    }
}
