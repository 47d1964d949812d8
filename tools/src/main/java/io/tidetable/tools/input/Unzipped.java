package io.tidetable.tools.input;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.ZipException;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.input.ProxyInputStream;

/** The content of a gzip file. The JDK's own reader takes a damaged header of any member but the first for the file's end. */
final class Unzipped extends ProxyInputStream {
    private static final int MAGIC_BYTES = 2;

    private Unzipped(InputStream content) {
        super(content);
    }

    /** Other input is returned as it is. Any failure to unzip is a {@link ZipException}. */
    static InputStream ifZipped(BufferedInputStream in) throws IOException {
        in.mark(MAGIC_BYTES);
        byte[] magic = in.readNBytes(MAGIC_BYTES);
        in.reset();
        if (!GzipCompressorInputStream.matches(magic, magic.length)) return in;
        try {
            return new Unzipped(GzipCompressorInputStream.builder()
                    .setInputStream(in)
                    .setDecompressConcatenated(true)
                    .get());
        } catch (IOException e) {
            throw damaged(e);
        }
    }

    @Override
    protected void handleIOException(IOException e) throws IOException {
        throw damaged(e);
    }

    private static ZipException damaged(IOException cause) {
        ZipException damaged = new ZipException(cause.getMessage());
        damaged.initCause(cause);
        return damaged;
    }
}
