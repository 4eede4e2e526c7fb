package io.ruthven.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ruthven.cli.frame.Durations;
import io.ruthven.cli.frame.ErrorReporter;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ScopeType;

/** Parses the command line and runs one command. */
public final class Main {
    private static final List<String> SHARED_OPTIONS = List.of("--json", "--config", "--timeout", "--replica");

    private Main() {}

    public static void main(String[] arguments) {
        // picocli otherwise probes for Groovy and loads java.sql by reflection at every start.
        System.setProperty("picocli.disable.closures", "true");
        System.setProperty("picocli.converters.excludes", "java.sql.*");
        System.exit(runCommand(openWriter(FileDescriptor.out), openWriter(FileDescriptor.err), arguments));
    }

    /** Runs one command in this JVM and returns its exit status. */
    public static int runCommand(PrintWriter out, PrintWriter err, String... arguments) {
        List<String> ordered = moveLeadingOptionsToEnd(arguments);
        ErrorReporter errorReporter = new ErrorReporter(ordered.contains("--json"));
        int exitStatus = createCommandLine(ordered.isEmpty() ? "" : ordered.get(0))
                .setOut(out)
                .setErr(err)
                .setParameterExceptionHandler(errorReporter)
                .setExecutionExceptionHandler(errorReporter)
                .execute(ordered.toArray(String[]::new));
        out.flush();
        err.flush();
        return exitStatus;
    }

    /** Creates a parser for {@code commandName} alone, or for all commands if no command has that name. */
    static CommandLine createCommandLine(String commandName) {
        String version = Objects.requireNonNullElse(Main.class.getPackage().getImplementationVersion(), "unpackaged");
        CommandSpec root = CommandSpec.create().name("ruthven").version("ruthven " + version);
        root.usageMessage().description("A replicated position keeper.");
        root.addOption(OptionSpec.builder("-h", "--help")
                .usageHelp(true)
                .scopeType(ScopeType.INHERIT)
                .description("Show this help.")
                .build());
        root.addOption(OptionSpec.builder("--version")
                .versionHelp(true)
                .description("Show the version.")
                .build());
        CommandLine commandLine = new CommandLine(root);
        new CommandRegistry().addCommands(commandLine, commandName);
        return commandLine
                .registerConverter(Duration.class, Durations::parseDuration)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setUsageHelpWidth(110)
                .setUsageHelpLongOptionsMaxWidth(30);
    }

    private static PrintWriter openWriter(FileDescriptor descriptor) {
        return new PrintWriter(new FileOutputStream(descriptor), true, UTF_8);
    }

    /** Turns {@code --config FILE status} into {@code status --config FILE}. */
    private static List<String> moveLeadingOptionsToEnd(String[] arguments) {
        int leadingCount = 0;
        while (leadingCount < arguments.length) {
            String argument = arguments[leadingCount];
            int separatorIndex = argument.indexOf('=');
            if (!SHARED_OPTIONS.contains(separatorIndex < 0 ? argument : argument.substring(0, separatorIndex))) {
                break;
            }
            leadingCount += separatorIndex >= 0 || argument.equals("--json") ? 1 : 2;
        }
        List<String> ordered = new ArrayList<>(List.of(arguments));
        Collections.rotate(ordered, -Math.min(leadingCount, arguments.length));
        return ordered;
    }
}
