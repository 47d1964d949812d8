package io.tidetable.bench.gateway;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.tidetable.bench.load.Side;
import io.tidetable.client.ReadResult;
import io.tidetable.client.Row;
import io.tidetable.client.Schema;
import io.tidetable.client.Values;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One connection of a {@link PortClient}. Replies come in the order of the reads. */
final class PortConnection extends ByteToMessageDecoder {
    private static final String FAILED = "the read was refused, or its connection has closed";

    private final Dialect dialect;
    private final Function<Side, Schema> tables;
    private final Consumer<PortConnection> onIdle;
    private final Queue<PortClient.Asked> sent = new ArrayDeque<>();
    private @Nullable Channel channel;
    private boolean awaitsGreeting;

    PortConnection(Dialect dialect, Function<Side, Schema> tables, Consumer<PortConnection> onIdle) {
        this.dialect = dialect;
        this.tables = tables;
        this.onIdle = onIdle;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        channel = context.channel();
        dialect.greeting().ifPresent(greeting -> {
            awaitsGreeting = true;
            var _ = context.writeAndFlush(ByteBufUtil.writeAscii(context.alloc(), greeting));
        });
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        var _ = context.close();
    }

    @Override
    protected void handlerRemoved0(ChannelHandlerContext context) {
        channel = null;
        while (!sent.isEmpty()) sent.remove().answer().completeExceptionally(new IOException(FAILED));
    }

    /** Sends the first so many reads in one packet. */
    void send(Queue<PortClient.Asked> reads, int count) {
        if (channel == null) {
            for (int i = 0; i < count; i++) reads.remove().answer().completeExceptionally(new IOException(FAILED));
            return;
        }
        ByteBuf requests = channel.alloc().ioBuffer();
        for (int i = 0; i < count; i++) {
            PortClient.Asked read = reads.remove();
            sent.add(read);
            ByteBufUtil.writeAscii(requests, dialect.request(read.target(), read.checked()));
        }
        var _ = channel.writeAndFlush(requests, channel.voidPromise());
    }

    boolean isClosed() {
        return channel == null;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        int end = dialect.endOfReply(in, in.readerIndex());
        if (end < 0) return;
        ByteBuf reply = in.readSlice(end - in.readerIndex());
        if (awaitsGreeting) {
            awaitsGreeting = false;
            return;
        }
        PortClient.Asked read = sent.element();
        Optional<ReadResult> result = dialect.answer(reply, read.checked()).map(answer -> resultOf(answer, read));
        sent.remove();
        result.ifPresentOrElse(
                read.answer()::complete, () -> read.answer().completeExceptionally(new IOException(FAILED)));
        if (sent.isEmpty()) onIdle.accept(this);
    }

    private ReadResult resultOf(Dialect.Answer answer, PortClient.Asked read) {
        Schema table = tables.apply(read.target().side());
        Row row = !answer.found() ? null : read.checked() ? row(table, answer.fields()) : new Row(table, new byte[0]);
        return new ReadResult(answer.epoch(), answer.stale(), false, row);
    }

    private static Row row(Schema table, Map<String, String> texts) {
        return Row.of(
                table,
                table.fields().stream()
                        .map(field -> Values.parse(field, Objects.requireNonNull(texts.get(field.name()))))
                        .toList());
    }
}
