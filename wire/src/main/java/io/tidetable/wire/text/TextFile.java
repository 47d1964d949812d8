package io.tidetable.wire.text;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.CodingErrorAction;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads a small file that a person may have written: settings, keys, credentials and the like. */
public final class TextFile {
    private TextFile() {}

    /**
     * Leaves out byte-order marks, which editors put at a file's start, and so at any line's start in joined files.
     *
     * @throws IOException naming the file and the cause
     */
    public static String read(Path file) throws IOException {
        return read(file, CodingErrorAction.REPORT);
    }

    /** The same for a format that has only ASCII outside its comments, so that a comment's encoding does not matter. */
    public static String readAscii(Path file) throws IOException {
        return read(file, CodingErrorAction.REPLACE);
    }

    private static String read(Path file, CodingErrorAction onOtherEncoding) throws IOException {
        String text;
        try {
            text = StandardCharsets.UTF_8
                    .newDecoder()
                    .onMalformedInput(onOtherEncoding)
                    .decode(ByteBuffer.wrap(Files.readAllBytes(file)))
                    .toString();
        } catch (CharacterCodingException e) {
            throw new IOException(file + " has another encoding than UTF-8; save it as UTF-8", e);
        } catch (FileSystemException namesTheFile) {
            throw namesTheFile;
        } catch (IOException e) {
            throw new IOException("cannot read " + file + ": " + e.getMessage(), e);
        }
        if (text.contains("\0"))
            throw new IOException(file + " holds NUL bytes, as a file in UTF-16 does; save it as UTF-8");
        return text.replaceAll("(?m)^\uFEFF+", "");
    }
}
