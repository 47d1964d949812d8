package io.tidetable.tools.input;

import io.tidetable.client.RefusedException;
import io.tidetable.client.json.EventJson;
import io.tidetable.tools.text.Printable;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.NavigableSet;
import java.util.function.Consumer;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a file's text is read, and what may be left out of it. */
public final class InputOptions {
    /** Reads a whole input. */
    public interface Reading {
        void read(Input input) throws IOException;
    }

    @Option(
            names = "--encoding",
            paramLabel = "CHARSET",
            description = "That of a file without a byte-order mark. Default: UTF-8.")
    private Charset encoding = StandardCharsets.UTF_8;

    @Option(names = "--ignore-unknown", description = "Leave out JSON fields that the schema lacks, and name them.")
    private boolean ignoreUnknown;

    @Option(
            names = "--skip-bad-lines",
            description = "Leave out bad lines, and name each. By default one stops the whole file.")
    private boolean skipBadLines;

    public Remarks remarks(Consumer<String> say) {
        return new Remarks(say, skipBadLines);
    }

    public EventJson json(Remarks remarks) {
        return ignoreUnknown ? EventJson.ignoringUnknown(remarks::unknownField) : EventJson.strict();
    }

    /** A failure names the file. */
    public void read(String file, Reading reading) throws IOException {
        read(file, file, null, Extent.FINISHED, reading);
    }

    /**
     * @param name what the user calls the file, which may be a copy
     * @param hashed as in {@link Input}
     */
    public Fingerprint read(
            String name, String file, @Nullable NavigableSet<Long> hashed, Extent extent, Reading reading)
            throws IOException {
        try (Input input = new Input(file, encoding, hashed, extent)) {
            reading.read(input);
            return input.fingerprint();
        } catch (RefusedException e) {
            throw unread(name, String.valueOf(e.getMessage()), e);
        } catch (CharacterCodingException e) {
            throw unread(name, "its bytes do not fit its encoding", e);
        } catch (ZipException e) {
            throw unread(name, "its gzip data is damaged or cut short", e);
        }
    }

    private static IOException unread(String file, String why, Exception cause) {
        String name = file.equals(Input.STANDARD) ? "standard input" : file;
        return new UnfitInputException(Printable.printable(name + ": " + why + ". Nothing was sent."), cause);
    }
}
