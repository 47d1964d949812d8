package io.tidetable.tools.input;

import io.tidetable.tools.text.Progress;
import io.tidetable.wire.Limits;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.NavigableSet;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.BoundedInputStream;
import org.apache.commons.io.input.ProxyInputStream;
import org.apache.commons.io.input.ReaderInputStream;
import org.jspecify.annotations.Nullable;

/** A file or standard input, unzipped, as UTF-8 without a byte-order mark. */
public final class Input implements AutoCloseable {
    public static final String STANDARD = "-";
    /** Room for the largest event, with every character escaped. */
    public static final int LINE_BYTES = 8 * Limits.EVENT_BYTES;

    public static final String TOO_LONG = "it is longer than " + LINE_BYTES + " bytes";

    private static final int BUFFER_BYTES = 1 << 16;

    private final Extent.LastLine lastLine;
    private final Progress progress;
    private final Fingerprint.Taker content;
    private final BufferedInputStream text;

    /**
     * @param encoding that of a file without a byte-order mark
     * @param hashed the lengths of the starts that {@link #fingerprint} is to have, or null if no fingerprint is wanted
     */
    Input(String file, Charset encoding, @Nullable NavigableSet<Long> hashed, Extent extent) throws IOException {
        lastLine = extent.lastLine();
        Path path = Path.of(file);
        if (Files.isDirectory(path)) throw new IOException(file + " is a folder, not a file");
        InputStream raw = file.equals(STANDARD) ? System.in : Files.newInputStream(path);
        progress = Progress.ofBytes("Checking", Files.isRegularFile(path) ? Files.size(path) : Progress.UNKNOWN);
        InputStream unzipped = BoundedInputStream.builder()
                .setInputStream(Unzipped.ifZipped(new BufferedInputStream(new Counted(raw, progress), BUFFER_BYTES)))
                .setMaxCount(extent.bytes())
                .get();
        content = new Fingerprint.Taker(unzipped, hashed);
        BOMInputStream marked = BOMInputStream.builder()
                .setInputStream(content)
                .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
                .get();
        Charset charset = marked.hasBOM() ? Charset.forName(marked.getBOMCharsetName()) : encoding;
        text = new BufferedInputStream(
                charset.equals(StandardCharsets.UTF_8) ? marked : toUtf8(marked, charset), BUFFER_BYTES);
    }

    public InputStream text() {
        return text;
    }

    /** See {@link Extent.LastLine#mayGrow}. */
    public boolean mayGrow() throws IOException {
        return lastLine.mayGrow();
    }

    /** The first bytes, which stay unread. */
    public String peek(int bytes) throws IOException {
        text.mark(bytes);
        byte[] head = text.readNBytes(bytes);
        text.reset();
        return new String(head, StandardCharsets.UTF_8);
    }

    /** Ask when all has been read. */
    Fingerprint fingerprint() {
        return content.result();
    }

    @Override
    public void close() throws IOException {
        progress.close();
        text.close();
    }

    private static InputStream toUtf8(InputStream in, Charset charset) throws IOException {
        return ReaderInputStream.builder()
                .setReader(new InputStreamReader(in, charset.newDecoder()))
                .setCharset(StandardCharsets.UTF_8)
                .get();
    }

    private static final class Counted extends ProxyInputStream {
        private final Progress progress;

        Counted(InputStream in, Progress progress) {
            super(in);
            this.progress = progress;
        }

        @Override
        protected void afterRead(int bytes) {
            progress.add(Math.max(bytes, 0));
        }
    }
}
