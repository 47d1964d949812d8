package io.tidetable.cli.data;

import io.tidetable.client.Where;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The filter of a command on a table's rows. */
final class WhereOption {
    @Option(
            names = "--where",
            paramLabel = "TEST",
            description =
                    "Only rows that pass this test, such as banned:true or 'views>=100'. It also takes <, <= and >, and may be repeated.")
    private List<String> tests = new ArrayList<>();

    List<Where> tests() {
        return tests.stream().map(Where::parse).toList();
    }
}
