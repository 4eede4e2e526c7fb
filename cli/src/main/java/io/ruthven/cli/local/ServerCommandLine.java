package io.ruthven.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ruthven.cli.Main;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;

/** Builds the command line of a replica's JVM, with the options that {@code bin/ruthven server} would use. */
final class ServerCommandLine {
    private static final Path SETSID = Path.of("/usr/bin/setsid");

    private ServerCommandLine() {}

    /** For a replica that exits when this process does. */
    static List<String> createAttached(List<String> jvmOptions) {
        List<String> command = createCommand(jvmOptions);
        command.add("--parent-pid=" + ProcessHandle.current().pid());
        return command;
    }

    /** For a replica that outlives this process. Its own session keeps the terminal's signals from it. */
    static List<String> createDetached() {
        List<String> command = createCommand(List.of());
        if (Files.isExecutable(SETSID)) {
            command.add(0, SETSID.toString());
        }
        return command;
    }

    private static List<String> createCommand(List<String> jvmOptions) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(readOptions("common.options"));
        command.addAll(readOptions("server.options"));
        Pattern.compile("\\S+")
                .matcher(Objects.requireNonNullElse(System.getenv("RUTHVEN_JAVA_OPTIONS"), ""))
                .results()
                .forEach(option -> command.add(option.group()));
        command.addAll(jvmOptions);
        command.addAll(List.of(Main.class.getName(), "server"));
        return command;
    }

    /** The build copies the files of bin/jvm into this package. */
    private static List<String> readOptions(String resourceName) {
        try (InputStream input = Objects.requireNonNull(ServerCommandLine.class.getResourceAsStream(resourceName))) {
            return new String(input.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> !line.isBlank() && !line.startsWith("#"))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
