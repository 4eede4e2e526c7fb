package io.ruthven.cli.cluster;

import io.ruthven.cli.framework.ClientCommand;
import io.ruthven.cli.framework.CommandFailedException;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.command.ResetLogTime;
import io.ruthven.protocol.command.Result;
import picocli.CommandLine.Command;

/** {@code ruthven reset-log-time}. */
@Command(name = "reset-log-time", description = "Return a log time that is in the future to the voters' clocks.")
public final class ResetLogTimeCommand extends ClientCommand {
    @Override
    protected ExitStatus runWithClient(RuthvenClient client) {
        Result result = client.submit(new ResetLogTime()).join();
        if (!result.isSuccess()) {
            throw new CommandFailedException(
                    "cannot reset log time: " + result.reason().getDescription());
        }
        printResult(new JsonObject().put("position", result.position()));
        return ExitStatus.SUCCESS;
    }
}
