package io.tidetable.gateway.resp;

import io.tidetable.client.RowKey;
import io.tidetable.gateway.limits.GatewayLimits;
import io.tidetable.gateway.limits.Upload;
import io.tidetable.gateway.request.Failure;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * A command as it arrived.
 *
 * @param name in upper case
 * @param upload its share of the budget for large requests
 */
record Command(String name, List<byte[]> arguments, Upload upload) {
    int count() {
        return arguments.size();
    }

    String text(int index) {
        return new String(arguments.get(index), StandardCharsets.UTF_8);
    }

    String keyword(int index) {
        return text(index).toUpperCase(Locale.ROOT);
    }

    /** The first colon ends the table's name, so a key may hold more of them. */
    RowKey row(int index) {
        byte[] word = arguments.get(index);
        int colon = 0;
        while (colon < word.length && word[colon] != ':') colon++;
        if (colon == word.length) throw Failure.Kind.INVALID.because("a row is named TABLE:KEY, and this has no colon");
        return new RowKey(
                new String(word, 0, colon, StandardCharsets.UTF_8), Arrays.copyOfRange(word, colon + 1, word.length));
    }

    /** All the arguments, as rows. */
    List<RowKey> rows() {
        expectArguments(1, Integer.MAX_VALUE);
        GatewayLimits.checkKeyCount(count());
        return IntStream.range(0, count()).mapToObj(this::row).toList();
    }

    void expectArguments(int least, int most) {
        if (count() < least || count() > most)
            throw Failure.Kind.INVALID.because(
                    "wrong number of arguments for '" + name.toLowerCase(Locale.ROOT) + "' command");
    }

    Failure unknownSubcommand() {
        return Failure.Kind.INVALID.because("unknown subcommand '" + text(0) + "' of " + name);
    }
}
