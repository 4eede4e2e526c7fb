package io.ruthven.cli.framework;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParseResult;

/** Keeps a mistyped output option from replacing an input, the configuration or another output of the same command. */
final class OutputOptions {
    private static final Set<String> NAMES = Set.of("--output", "--results", "--scenarios-output", "--html", "--svg");

    private OutputOptions() {}

    static void requireDistinctFiles(ParseResult arguments) throws IOException {
        for (OptionSpec option : arguments.matchedOptions()) {
            if (NAMES.contains(option.longestName()) && option.getValue() instanceof Path output) {
                for (ArgSpec other : arguments.matchedArgs()) {
                    if (!other.equals(option) && other.getValue() instanceof Path file && isSameFile(output, file)) {
                        String role =
                                other instanceof OptionSpec named ? "file of " + named.longestName() : "input file";
                        throw new UsageException(option.longestName() + " " + output + " would overwrite the " + role);
                    }
                }
            }
        }
    }

    private static boolean isSameFile(Path first, Path second) throws IOException {
        return (Files.exists(first) && Files.exists(second))
                ? Files.isSameFile(first, second)
                : first.toAbsolutePath()
                        .normalize()
                        .equals(second.toAbsolutePath().normalize());
    }
}
