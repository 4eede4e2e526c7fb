package io.ruthven.cli.local;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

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
        List<String> command = JavaCommandLine.createCommand("server", jvmOptions);
        command.add("server");
        return command;
    }
}
