package io.tidetable.node;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.util.concurrent.Future;
import io.tidetable.net.transport.Transport;
import io.tidetable.node.jobs.SocketHandoff;
import io.tidetable.node.link.Admission;
import io.tidetable.node.link.PeerTrust;
import io.tidetable.node.link.TcpLinks;
import io.tidetable.node.port.ClientPort;
import io.tidetable.node.port.ReadBuffers;
import io.tidetable.wire.Request;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ObjLongConsumer;

/** The port that clients and peers share. It outlives incarnations, and sorts connections by their first bytes. */
public final class Acceptor implements AutoCloseable {
    /** Where the running incarnation takes its connections. */
    public record Rooms(ClientPort clients, TcpLinks links) {}

    private static final byte TLS_HANDSHAKE = 0x16;
    private static final long INTRODUCTION_SECONDS = 10;
    /** Connections that have not yet said who they are. */
    private static final int MAX_STRANGERS = 4096;

    /** Takes and sorts connections. Peers must get through however busy clients keep the other loops. */
    private final EventLoopGroup sorting = Transport.loops("acceptor", 1);

    private final EventLoopGroup loops;
    private final PeerTrust trust;
    private final Semaphore strangers = new Semaphore(MAX_STRANGERS);
    private volatile Optional<Rooms> rooms = Optional.empty();
    private volatile ObjLongConsumer<Channel> jobs = (client, _) -> {
        var _ = client.close();
    };
    private Optional<Channel> listening = Optional.empty();

    private Acceptor(PeerTrust trust, int threads) {
        this.trust = trust;
        loops = Transport.loops("clients", threads);
    }

    /** @throws IOException if the port cannot be bound */
    public static Acceptor open(InetSocketAddress address, PeerTrust trust, int threads) throws IOException {
        Acceptor acceptor = new Acceptor(trust, threads);
        ChannelFuture bound = new ServerBootstrap()
                .group(acceptor.sorting)
                .channel(Transport.serverSocket())
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        Transport.keepAlive(channel);
                        acceptor.greet(channel);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (bound.isSuccess()) {
            acceptor.listening = Optional.of(bound.channel());
            return acceptor;
        }
        acceptor.close();
        throw new IOException(
                "cannot listen on " + address + ": " + bound.cause().getMessage(), bound.cause());
    }

    /** They serve the HTTP and Redis ports too, so that one wake-up does for all three. */
    EventLoopGroup loops() {
        return loops;
    }

    int port() {
        return ((InetSocketAddress) listening.orElseThrow().localAddress()).getPort();
    }

    /** @param handOff takes each connection that is meant for a named job, with that job's number */
    void handJobsTo(ObjLongConsumer<Channel> handOff) {
        jobs = handOff;
    }

    /** Also takes the connections that this process's node hands over; see {@link Request#JOB_MAGIC}. */
    void takeFromParent() throws IOException {
        SocketHandoff.receive(sorting, client -> {
            client.pipeline().addLast(new ChannelInitializer<>() {
                @Override
                protected void initChannel(Channel channel) {
                    greet(channel);
                    var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[1]));
                }
            });
            var _ = sorting.register(client);
        });
    }

    /** Between incarnations, clients are hung up on, and peers learn that the one they knew is gone. */
    public void leadTo(Optional<Rooms> next) {
        rooms = next;
    }

    @Override
    public void close() {
        // First, or a late connection could be handed to a loop that has ended, for which Netty logs a stack trace.
        listening.ifPresent(port -> port.close().awaitUninterruptibly(2, TimeUnit.SECONDS));
        Transport.stop(sorting);
        Transport.stop(loops);
    }

    private void greet(Channel channel) {
        if (!strangers.tryAcquire()) {
            var _ = channel.close();
            return;
        }
        Future<?> deadline = Transport.closeAfter(channel, INTRODUCTION_SECONDS);
        AtomicBoolean stranger = new AtomicBoolean(true);
        Runnable introduced = () -> {
            if (!stranger.getAndSet(false)) return;
            deadline.cancel(false);
            strangers.release();
        };
        var _ = channel.closeFuture().addListener(_ -> introduced.run());
        var reading = new ReadBuffers();
        channel.config().setRecvByteBufAllocator(reading);
        channel.pipeline().addLast(new Sorter(reading, introduced));
    }

    private final class Sorter extends ByteToMessageDecoder {
        private final ReadBuffers reading;
        private final Runnable introduced;
        private boolean moving;

        Sorter(ReadBuffers reading, Runnable introduced) {
            this.reading = reading;
            this.introduced = introduced;
        }

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
            if (moving || in.readableBytes() < Integer.BYTES) return;
            Channel channel = context.channel();

            int magic = in.getInt(in.readerIndex());
            boolean encrypted = trust.tls().isPresent() && in.getByte(in.readerIndex()) == TLS_HANDSHAKE;
            if (magic == Admission.MAGIC) {
                in.skipBytes(Integer.BYTES);
                context.pipeline().addLast(Admission.handler(channel, trust, rooms.map(Rooms::links), introduced));
            } else if (magic == Request.JOB_MAGIC) {
                if (in.readableBytes() < Integer.BYTES + Long.BYTES) return;
                long job = in.skipBytes(Integer.BYTES).readLong();
                introduced.run();
                jobs.accept(channel, job);
            } else if (encrypted || magic == Request.MAGIC) {
                moving = true;
                Transport.move(channel, loops.next(), () -> admitClient(channel, encrypted));
                return;
            } else {
                in.skipBytes(in.readableBytes());
                var _ = channel.close();
                return;
            }
            context.pipeline().remove(this);
        }

        private void admitClient(Channel channel, boolean encrypted) {
            Optional<Rooms> running = rooms;
            if (running.isEmpty() || !channel.isOpen()) {
                var _ = channel.close();
                return;
            }
            running.get().clients.accept(channel, reading, encrypted, introduced);
            channel.pipeline().remove(this);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            var _ = context.close();
        }
    }
}
