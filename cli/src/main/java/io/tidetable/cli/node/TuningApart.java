package io.tidetable.cli.node;

import static java.util.stream.Collectors.partitioningBy;

import io.tidetable.tools.settings.SharedSettings;
import java.util.List;
import java.util.Map;
import java.util.Set;
import picocli.CommandLine.Help;
import picocli.CommandLine.IModelTransformer;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Model.UsageMessageSpec;

/** Has a command's help list the flags that most users need first, and the tuning flags under a heading of their own. */
final class TuningApart implements IModelTransformer {
    /** Every other one of the {@link SharedSettings} is for tuning. */
    private static final Set<String> EVERYDAY = Set.of(
            "--job", "--param", "--empty-main", "--partitions", "--interval", "--tls", "--memory-limit", "--nodes-per-machine");

    @Override
    public CommandSpec transform(CommandSpec command) {
        command.usageMessage().sectionMap().put(UsageMessageSpec.SECTION_KEY_OPTION_LIST, TuningApart::render);
        return command;
    }

    private static String render(Help help) {
        CommandSpec shared = CommandSpec.forAnnotatedObject(new SharedSettings());
        Map<Boolean, List<OptionSpec>> byTuning = help.commandSpec().options().stream()
                .collect(partitioningBy(flag ->
                        shared.findOption(flag.longestName()) != null && !EVERYDAY.contains(flag.longestName())));
        return help.optionListExcludingGroups(byTuning.get(false))
                + help.createHeading("%nTuning. The defaults suit most clusters, and docs/settings.md explains each flag:%n")
                + help.optionListExcludingGroups(byTuning.get(true));
    }
}
