package io.ruthven.cli.framework;

import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.command.Result;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Mixin;

/** A command that uses one client of the cluster. */
public abstract class ClientCommand extends BaseCommand {
    @Mixin
    private ClientOptions clientOptions;

    protected abstract ExitStatus runWithClient(RuthvenClient client) throws Exception;

    @Override
    protected final ExitStatus runCommand() throws Exception {
        try (RuthvenClient client = clientOptions.openClient()) {
            return runWithClient(client);
        }
    }

    protected final Duration getTimeout() {
        return clientOptions.getTimeout();
    }

    protected final Path getConfigFile() {
        return clientOptions.getConfigFile();
    }

    /** Prints {@code details} and the result of one log command, and returns the matching exit status. */
    protected final ExitStatus printCommandResult(JsonObject details, Result result) {
        if (!result.isSuccess()) {
            printMessage("ruthven: " + result.status().getLabel() + ": "
                    + result.reason().getDescription());
        }
        printResult(details.put("status", result.status())
                .put("position", result.position() == 0 ? null : result.position())
                .put("reason", result.reason().getLabel()));
        return ExitStatus.fromSuccess(result.isSuccess());
    }
}
