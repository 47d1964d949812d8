package io.tidetable.gateway.resp;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.tidetable.gateway.limits.Budget;
import io.tidetable.gateway.limits.GatewayLimits;
import io.tidetable.gateway.limits.Upload;
import io.tidetable.gateway.request.Failure;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads {@link Command}s: arrays of bulk strings, or inline words as typed into a terminal. One that is past a limit is
 * refused at once, and its remaining bytes are dropped as they come.
 */
final class CommandDecoder extends ChannelInboundHandlerAdapter {
    /** @param last whether the next command's start cannot be found, so that all further bytes are ignored */
    record Refused(Failure failure, boolean last) {}

    private static final int MAX_ARGUMENTS = 16_384;
    private static final int LINE_BYTES = 4096;
    private static final int LENGTH_DIGITS = 10;

    /** What an argument costs in memory beyond its bytes. */
    private static final int ARGUMENT_OVERHEAD_BYTES = 24;

    private static final int KEPT_BYTES = 8 << 10;
    private static final int KEPT_BOUNDS = 64;
    private static final long UNKNOWN = -1;
    private static final Pattern FROM_A_BROWSER = Pattern.compile("(?i)(POST|Host:)( |\\z)");
    private static final Pattern HTTP_VERSION = Pattern.compile("(?i) HTTP/\\d");

    private final Channel channel;
    private final Budget uploads;
    private final Upload ofSmallCommands;

    // The command that is arriving lies from start on, is parsed up to at, and has come up to end.
    private byte[] bytes = {};
    private int start;
    private int at;
    private int end;

    private int[] bounds = new int[KEPT_BOUNDS];
    private int words;
    private long wordsToCome;

    /** Of the bulk string that is arriving, less what was dropped of it; unknown before its header. */
    private long length = UNKNOWN;

    private long announcedBytes;
    private @Nullable Upload upload;
    private boolean refused;
    private boolean broken;
    private byte[] lastNameBytes = {};
    private String lastName = "";
    private RowQuery.@Nullable Verb lastVerb;

    CommandDecoder(Channel channel, Budget uploads) {
        this.channel = channel;
        this.uploads = uploads;
        ofSmallCommands = new Upload(channel, uploads);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf in = (ByteBuf) message;
        if (!broken) append(in);
        in.release();
        if (broken) return;
        try {
            boolean more = true;
            while (more) more = wordsToCome > 0 ? resume(context) : begin(context);
            if (wordsToCome > 0) charge(context, end);
            dropParsed();
        } catch (Failure failure) {
            broken = true;
            releaseUpload();
            bytes = new byte[0];
            context.fireChannelRead(new Refused(failure, true));
        }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        releaseUpload();
    }

    private void append(ByteBuf in) {
        int count = in.readableBytes();
        if (count > bytes.length - end) bytes = Arrays.copyOf(bytes, end + count + end / 2);
        in.readBytes(bytes, end, count);
        end += count;
    }

    private void dropParsed() {
        if (refused) start = at;
        if (start == 0) return;
        if (bytes.length > KEPT_BYTES) bytes = Arrays.copyOfRange(bytes, start, end);
        else System.arraycopy(bytes, start, bytes, 0, end - start);
        for (int i = 0; i < 2 * words; i++) bounds[i] -= start;
        at -= start;
        end -= start;
        start = 0;
    }

    /** Returns false if more bytes are needed. */
    private boolean begin(ChannelHandlerContext context) {
        start = at;
        if (at == end) return false;
        if (bytes[at] != '*') return readInline(context);
        long count = readLength('*');
        if (count == UNKNOWN) return false;
        wordsToCome = count;
        announcedBytes = 0;
        if (count > MAX_ARGUMENTS)
            refuse(context, Failure.Kind.TOO_LARGE, "a command takes at most " + MAX_ARGUMENTS + " arguments");
        return true;
    }

    private boolean readInline(ChannelHandlerContext context) {
        int lineEnd = at;
        while (lineEnd < end && bytes[lineEnd] != '\n') lineEnd++;
        if (lineEnd - at >= LINE_BYTES) throw malformed("a line is over " + LINE_BYTES + " bytes");
        if (lineEnd == end) return false;
        String padded = new String(bytes, at, lineEnd - at, StandardCharsets.ISO_8859_1);
        String line = padded.trim();
        // A web page can post to this port, and the lines of its body would be taken for commands.
        if (FROM_A_BROWSER.matcher(line).lookingAt() || namesHttp(line))
            throw malformed("this port does not speak HTTP");
        if (line.contains("\"") || line.contains("'")) throw malformed("an inline command cannot hold quotes");
        int lineStart = at + padded.indexOf(line);
        for (int from = 0, to = 0; to <= line.length(); to++) {
            if (to < line.length() && line.charAt(to) != ' ' && line.charAt(to) != '\t') continue;
            if (to > from) addWord(lineStart + from, lineStart + to);
            from = to + 1;
        }
        at = lineEnd + 1;
        if (words > 0) finish(context);
        return true;
    }

    private static boolean namesHttp(String line) {
        return line.indexOf('/') >= 0 && HTTP_VERSION.matcher(line).find();
    }

    /** Returns false if more bytes are needed. */
    private boolean resume(ChannelHandlerContext context) {
        for (; wordsToCome > 0; wordsToCome--) if (!readWord(context)) return false;
        charge(context, at);
        if (!refused) finish(context);
        refused = false;
        return true;
    }

    private boolean readWord(ChannelHandlerContext context) {
        if (length == UNKNOWN) {
            length = readLength('$');
            if (length == UNKNOWN) return false;
            if (announcedBytes + length > GatewayLimits.REQUEST_BYTES)
                refuse(
                        context,
                        Failure.Kind.TOO_LARGE,
                        "a command takes at most " + GatewayLimits.REQUEST_BYTES + " bytes");
            announcedBytes += length + ARGUMENT_OVERHEAD_BYTES;
        }
        if (refused) {
            int dropped = (int) Math.min(end - at, length);
            at += dropped;
            length -= dropped;
        }
        if (end - at < length + 2) return false;
        int wordEnd = at + (int) length;
        expectLineEnd(wordEnd);
        if (!refused) addWord(at, wordEnd);
        at = wordEnd + 2;
        length = UNKNOWN;
        return true;
    }

    /** Leaves the line unread, and returns {@link #UNKNOWN}, if it has not all come. */
    private long readLength(char marker) {
        if (at == end) return UNKNOWN;
        if (bytes[at] != marker) throw malformed("expected '" + marker + "'");
        long number = 0;
        int next = at + 1;
        for (; next < end && bytes[next] >= '0' && bytes[next] <= '9' && next - at <= LENGTH_DIGITS; next++)
            number = number * 10 + bytes[next] - '0';
        if (next == at + 1 && next < end) throw malformed("expected a length after '" + marker + "'");
        if (next == end || (next + 1 == end && bytes[next] == '\r')) return UNKNOWN;
        expectLineEnd(next);
        at = next + 2;
        return number;
    }

    private void expectLineEnd(int from) {
        if (bytes[from] != '\r' || bytes[from + 1] != '\n') throw malformed("expected the end of a line");
    }

    private void addWord(int from, int to) {
        if (2 * words == bounds.length) bounds = Arrays.copyOf(bounds, 4 * bounds.length);
        bounds[2 * words] = from;
        bounds[2 * words++ + 1] = to;
    }

    private void finish(ChannelHandlerContext context) {
        if (!Arrays.equals(bytes, bounds[0], bounds[1], lastNameBytes, 0, lastNameBytes.length)) {
            // No command has a longer name, and errors show no more of it.
            lastNameBytes = Arrays.copyOfRange(bytes, bounds[0], Math.min(bounds[1], bounds[0] + LINE_BYTES));
            lastName = new String(lastNameBytes, StandardCharsets.UTF_8).toUpperCase(Locale.ROOT);
            lastVerb = RowQuery.Verb.of(lastName);
        }
        if (upload != null) upload.complete();
        var command = new Command(lastName, lastVerb, bytes, bounds, words, upload == null ? ofSmallCommands : upload);
        upload = null;
        words = 0;
        if (bounds.length > KEPT_BOUNDS) bounds = new int[KEPT_BOUNDS];
        context.fireChannelRead(command);
    }

    /** A large command is charged for the bytes that have come, and not for those that it announces. */
    private void charge(ChannelHandlerContext context, int arrivedTo) {
        int size = arrivedTo - start + 2 * Integer.BYTES * words;
        if (refused || size <= GatewayLimits.SMALL_REQUEST_BYTES) return;
        if (upload == null) upload = new Upload(channel, uploads);
        if (!upload.grow((int) (size - upload.size())))
            refuse(context, Failure.Kind.BUSY, "this node holds too many large requests");
    }

    private void refuse(ChannelHandlerContext context, Failure.Kind kind, String why) {
        if (refused) return;
        refused = true;
        words = 0;
        releaseUpload();
        context.fireChannelRead(new Refused(kind.because(why), false));
    }

    private void releaseUpload() {
        if (upload != null) upload.release();
        upload = null;
    }

    private static Failure malformed(String problem) {
        return Failure.Kind.INVALID.because("Protocol error: " + problem);
    }
}
