package io.tidetable.gateway.resp;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.tidetable.gateway.serve.Budget;
import io.tidetable.gateway.serve.Failure;
import io.tidetable.gateway.serve.GatewayLimits;
import io.tidetable.gateway.serve.Upload;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads {@link Command}s: arrays of bulk strings, or inline words as typed into a terminal. After bytes that are
 * neither, it passes on one {@link Failure} and ignores the rest, since the next command's start cannot be found.
 */
final class CommandDecoder extends ByteToMessageDecoder {
    static final int MOST_ARGUMENTS = 4096;
    private static final int LINE_BYTES = 4096;
    private static final int LENGTH_DIGITS = 10;

    /** What an argument costs in memory beyond its bytes. */
    private static final int ARGUMENT_OVERHEAD_BYTES = 24;

    private static final Pattern SPACES = Pattern.compile("[ \t]+");
    private static final Pattern FROM_A_BROWSER = Pattern.compile("(?is)(POST|Host:)( .*)?|.* HTTP/\\d.*");

    private final Budget uploads;
    private @Nullable Partial partial;
    private boolean broken;

    private static final class Partial {
        final int count;
        final Upload upload;
        final List<byte[]> words = new ArrayList<>();

        /** Of the bulk string that is arriving, or -1 before its header. */
        int length = -1;

        int chargedOfLength;

        Partial(int count, Upload upload) {
            this.count = count;
            this.upload = upload;
        }
    }

    CommandDecoder(Budget uploads) {
        this.uploads = uploads;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        try {
            if (!broken && partial == null) begin(context.channel(), in, out);
            if (!broken && partial != null) resume(partial, in, out);
        } catch (Failure failure) {
            broken = true;
            handlerRemoved0(context);
            out.add(failure);
        }
        if (broken) in.skipBytes(in.readableBytes());
    }

    @Override
    protected void handlerRemoved0(ChannelHandlerContext context) {
        if (partial != null) partial.upload.release();
        partial = null;
    }

    private void begin(Channel channel, ByteBuf in, List<Object> out) {
        if (!hasLine(in)) return;
        if (in.getByte(in.readerIndex()) == '*') {
            long count = readLength(in, '*');
            if (count > MOST_ARGUMENTS) throw tooLarge(MOST_ARGUMENTS + " arguments");
            if (count > 0) partial = new Partial((int) count, new Upload(channel, uploads));
            return;
        }
        String line = in.readString(in.bytesBefore((byte) '\n') + 1, StandardCharsets.ISO_8859_1)
                .trim();
        // A web page can post to this port, and the lines of its body would be taken for commands.
        if (FROM_A_BROWSER.matcher(line).matches()) throw malformed("this port does not speak HTTP");
        if (line.contains("\"") || line.contains("'")) throw malformed("an inline command cannot hold quotes");
        if (line.isEmpty()) return;
        List<byte[]> words = SPACES.splitAsStream(line)
                .map(word -> word.getBytes(StandardCharsets.ISO_8859_1))
                .toList();
        out.add(command(words, new Upload(channel, uploads)));
    }

    private void resume(Partial command, ByteBuf in, List<Object> out) {
        while (command.words.size() < command.count) {
            if (command.length < 0) {
                if (!hasLine(in)) return;
                long length = readLength(in, '$');
                if (command.upload.size() + length > GatewayLimits.REQUEST_BYTES)
                    throw tooLarge(GatewayLimits.REQUEST_BYTES + " bytes");
                command.length = (int) length;
                command.chargedOfLength = -ARGUMENT_OVERHEAD_BYTES;
            }
            int arrived = Math.min(in.readableBytes(), command.length);
            if (!command.upload.grow(arrived - command.chargedOfLength))
                throw Failure.Kind.BUSY.because("this node holds too many large requests");
            command.chargedOfLength = arrived;
            if (in.readableBytes() < command.length + 2) return;
            byte[] word = new byte[command.length];
            in.readBytes(word);
            expectLineEnd(in.readByte(), in);
            command.words.add(word);
            command.length = -1;
        }
        command.upload.complete();
        partial = null;
        out.add(command(command.words, command.upload));
    }

    private static Command command(List<byte[]> words, Upload upload) {
        String name = new String(words.getFirst(), StandardCharsets.UTF_8).toUpperCase(Locale.ROOT);
        return new Command(name, words.subList(1, words.size()), upload);
    }

    private static boolean hasLine(ByteBuf in) {
        if (in.bytesBefore(Math.min(in.readableBytes(), LINE_BYTES), (byte) '\n') >= 0) return true;
        if (in.readableBytes() >= LINE_BYTES) throw malformed("a line is over " + LINE_BYTES + " bytes");
        return false;
    }

    /** The whole line has arrived. */
    private static long readLength(ByteBuf in, char marker) {
        if (in.readByte() != marker) throw malformed("expected '" + marker + "'");
        long length = 0;
        int digits = 0;
        byte next = in.readByte();
        for (; next >= '0' && next <= '9' && digits < LENGTH_DIGITS; next = in.readByte(), digits++)
            length = length * 10 + next - '0';
        if (digits == 0) throw malformed("expected a length after '" + marker + "'");
        expectLineEnd(next, in);
        return length;
    }

    private static void expectLineEnd(byte first, ByteBuf in) {
        if (first != '\r' || in.readByte() != '\n') throw malformed("expected the end of a line");
    }

    private static Failure malformed(String problem) {
        return Failure.Kind.INVALID.because("Protocol error: " + problem);
    }

    private static Failure tooLarge(String limit) {
        return Failure.Kind.TOO_LARGE.because("Protocol error: a command takes at most " + limit);
    }
}
