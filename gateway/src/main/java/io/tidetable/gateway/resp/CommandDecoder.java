package io.tidetable.gateway.resp;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.tidetable.gateway.limits.Budget;
import io.tidetable.gateway.limits.GatewayLimits;
import io.tidetable.gateway.limits.Upload;
import io.tidetable.gateway.request.Failure;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads {@link Command}s: arrays of bulk strings, or inline words as typed into a terminal. One that is past a limit is
 * refused at once, and its remaining bytes are dropped as they come.
 */
final class CommandDecoder extends ByteToMessageDecoder {
    /** @param last whether the next command's start cannot be found, so that all further bytes are ignored */
    record Refused(Failure failure, boolean last) {}

    private static final int MAX_ARGUMENTS = 4096;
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
        final Upload upload;
        final List<byte[]> words = new ArrayList<>();
        long wordsToCome;

        /** Of the bulk string that is arriving, less what was dropped of it; -1 before its header. */
        long length = -1;

        long chargedOfLength;
        boolean refused;

        Partial(long count, Upload upload) {
            this.wordsToCome = count;
            this.upload = upload;
        }

        void refuse(Failure.Kind kind, String why, List<Object> out) {
            if (!refused) out.add(new Refused(kind.because(why), false));
            refused = true;
            words.clear();
            upload.release();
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
            out.add(new Refused(failure, true));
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
            if (count == 0) return;
            partial = new Partial(count, new Upload(channel, uploads));
            if (count > MAX_ARGUMENTS)
                partial.refuse(Failure.Kind.TOO_LARGE, "a command takes at most " + MAX_ARGUMENTS + " arguments", out);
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
        for (; command.wordsToCome > 0; command.wordsToCome--) if (!readWord(command, in, out)) return;
        command.upload.complete();
        partial = null;
        if (!command.refused) out.add(command(command.words, command.upload));
    }

    /** Returns false if more bytes are needed. */
    private static boolean readWord(Partial command, ByteBuf in, List<Object> out) {
        if (command.length < 0) {
            if (!hasLine(in)) return false;
            command.length = readLength(in, '$');
            command.chargedOfLength = -ARGUMENT_OVERHEAD_BYTES;
            if (command.upload.size() + command.length > GatewayLimits.REQUEST_BYTES)
                command.refuse(
                        Failure.Kind.TOO_LARGE,
                        "a command takes at most " + GatewayLimits.REQUEST_BYTES + " bytes",
                        out);
        }
        int arrived = (int) Math.min(in.readableBytes(), command.length);
        if (!command.refused && !command.upload.grow((int) (arrived - command.chargedOfLength)))
            command.refuse(Failure.Kind.BUSY, "this node holds too many large requests", out);
        command.chargedOfLength = arrived;
        if (command.refused) {
            in.skipBytes(arrived);
            command.length -= arrived;
        }
        if (in.readableBytes() < command.length + 2) return false;
        byte[] word = new byte[(int) command.length];
        in.readBytes(word);
        expectLineEnd(in.readByte(), in);
        if (!command.refused) command.words.add(word);
        command.length = -1;
        return true;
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
}
