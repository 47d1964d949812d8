package io.tidetable.cli.node;

import static java.util.stream.Collectors.partitioningBy;

import io.tidetable.tools.settings.SharedSettings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import picocli.CommandLine;
import picocli.CommandLine.Help;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Model.UsageMessageSpec;

/** Has a command's help list the flags that most users need first, and the tuning flags under a heading of their own. */
public final class TuningApart {
    /** Every other one of the {@link SharedSettings} is for tuning. */
    private static final Set<String> EVERYDAY = Set.of(
            "--job",
            "--param",
            "--empty-main",
            "--partitions",
            "--interval",
            "--tls",
            "--memory-limit",
            "--nodes-per-machine");

    private TuningApart() {}

    /** For that command, and those of its subcommands that take the settings. */
    public static void install(CommandLine command) {
        command.getSubcommands().values().forEach(TuningApart::install);
        if (takesSettings(command.getCommandSpec())) {
            var sections = new HashMap<>(command.getHelpSectionMap());
            sections.put(UsageMessageSpec.SECTION_KEY_OPTION_LIST, TuningApart::render);
            command.setHelpSectionMap(sections);
        }
    }

    private static boolean takesSettings(CommandSpec command) {
        return command.userObject() instanceof NodeCommand || command.userObject() instanceof ClusterCommand.Start;
    }

    private static String render(Help help) {
        CommandSpec shared = CommandSpec.forAnnotatedObject(new SharedSettings());
        Map<Boolean, List<OptionSpec>> byTuning = help.commandSpec().options().stream()
                .collect(partitioningBy(flag ->
                        shared.findOption(flag.longestName()) != null && !EVERYDAY.contains(flag.longestName())));
        return help.optionListExcludingGroups(byTuning.get(false))
                + help.createHeading(
                        "%nTuning. The defaults suit most clusters, and docs/settings.md explains each flag:%n")
                + help.optionListExcludingGroups(byTuning.get(true));
    }
}
