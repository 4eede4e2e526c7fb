package io.ruthven.cli.load;

import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The option that {@code load accounts} and {@code load instruments} share; a picocli mixin. */
final class AttributeOptions {
    @Option(
            names = "--attribute",
            paramLabel = "NAME",
            description =
                    "Load this column as an attribute. An empty cell keeps its value, and --value NAME= removes it.")
    List<String> names = new ArrayList<>();
}
