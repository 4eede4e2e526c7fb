package io.ruthven.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ruthven.cli.framework.Durations;
import io.ruthven.cli.framework.ErrorReporter;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.framework.Location;
import io.ruthven.client.file.LocalPaths;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.EpochMicros;
import io.ruthven.protocol.Sha256;
import io.ruthven.protocol.slice.SliceRange;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import javax.crypto.Mac;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ScopeType;

/** Parses the command line and runs one command. */
public final class Main {
    private static final List<String> SHARED_OPTIONS =
            List.of("--json", "--config", "--timeout", "--replica", "--history-file");

    private Main() {}

    public static void main(String[] arguments) {
        prepareJvm();
        System.exit(runCommand(openWriter(FileDescriptor.out), openWriter(FileDescriptor.err), arguments));
    }

    static void prepareJvm() {
        new Thread(Main::preloadClasses, "preloader").start();
        new Thread(Main::preloadCryptography, "crypto-preloader").start();
        // picocli otherwise probes for Groovy and initializes java.sql and java.time by reflection at every start.
        System.setProperty("picocli.disable.closures", "true");
        System.setProperty("picocli.converters.excludes", "java.(sql|time).*");
    }

    /** Runs one command in this JVM and returns its exit status. */
    public static int runCommand(PrintWriter out, PrintWriter err, String... arguments) {
        return runCommand(out, err, failure -> {}, arguments);
    }

    /** Also passes the exception that ends the command, if any, to {@code failureListener}. */
    public static int runCommand(
            PrintWriter out, PrintWriter err, Consumer<Exception> failureListener, String... arguments) {
        List<String> ordered = moveLeadingOptionsToEnd(arguments);
        ErrorReporter errorReporter = new ErrorReporter(ordered.contains("--json"));
        CommandLine commandLine = createCommandLine(ordered)
                .setOut(out)
                .setErr(err)
                .setParameterExceptionHandler(errorReporter)
                .setExecutionExceptionHandler((failure, command, parseResult) -> {
                    failureListener.accept(failure);
                    return errorReporter.handleExecutionException(failure, command, parseResult);
                });
        // The JVM replaces each byte that it cannot decode, which would make different request IDs or file names equal.
        int exitStatus = ordered.stream()
                .filter(argument -> argument.indexOf('\ufffd') >= 0)
                .findFirst()
                .map(argument -> errorReporter.reportUsageError(
                        commandLine,
                        "the argument '" + argument + "' is not valid in the locale's encoding, "
                                + System.getProperty("native.encoding")
                                + "; pass UTF-8 and set LC_ALL to an installed UTF-8 locale"))
                .orElseGet(() -> commandLine.execute(ordered.toArray(String[]::new)));
        out.flush();
        err.flush();
        return exitStatus;
    }

    /** Creates a parser for the command that {@code arguments} start with, or else for all commands. */
    static CommandLine createCommandLine(List<String> arguments) {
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
        CommandRegistry.addCommands(commandLine, arguments);
        return commandLine
                .registerConverter(OffsetDateTime.class, new Converter<>(EpochMicros::parseTime))
                .registerConverter(Path.class, new Converter<>(text -> parseLocation(text, LocalPaths::parsePath)))
                .registerConverter(Location.class, new Converter<>(text -> parseLocation(text, Location::parse)))
                .registerConverter(Duration.class, new Converter<>(Durations::parseDuration))
                .registerConverter(SliceRange.class, new Converter<>(SliceRange::parse))
                .registerConverter(LocalDate.class, new Converter<>(Main::parseDate))
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setUsageHelpWidth(110)
                .setUsageHelpLongOptionsMaxWidth(30);
    }

    /** Initializes what nearly every command needs, while the main thread parses the command line. */
    private static void preloadClasses() {
        byte[] bytes = new ByteWriter().writeUuid(UUID.randomUUID()).toByteArray();
        String digest =
                CompletableFuture.supplyAsync(() -> Sha256.computeHex(bytes)).join();
        new JsonObject().put(digest, Instant.EPOCH).writeJson(Writer.nullWriter());
    }

    /** The first use loads every security provider and opens every jar, which would delay the first handshake. */
    private static void preloadCryptography() {
        try {
            Mac.getInstance("HmacSHA256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java platform provides HmacSHA256", e);
        }
    }

    private static LocalDate parseDate(String text) {
        try {
            return LocalDate.parse(text);
        } catch (DateTimeParseException e) {
            throw new CommandLine.TypeConversionException("'" + text + "' is not a date; expected YYYY-MM-DD");
        }
    }

    /** picocli would repeat the text of any other exception, and a URL may hold a credential. */
    private static <T> T parseLocation(String text, Function<String, T> parser) {
        try {
            return parser.apply(text);
        } catch (IllegalArgumentException e) {
            throw new CommandLine.TypeConversionException(e.getMessage());
        }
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

    /** A lambda of picocli's interface would exclude all its implementations from the class-data sharing archive. */
    private record Converter<T>(Function<String, T> parser) implements CommandLine.ITypeConverter<T> {
        @Override
        public T convert(String text) {
            return parser.apply(text);
        }
    }
}
