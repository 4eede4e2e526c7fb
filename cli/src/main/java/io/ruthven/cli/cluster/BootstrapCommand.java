package io.ruthven.cli.cluster;

import io.ruthven.cli.framework.ClientCommand;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.framework.Polling;
import io.ruthven.client.RuthvenClient;
import picocli.CommandLine.Command;

/** {@code ruthven bootstrap}. */
@Command(
        name = "bootstrap",
        description = "Form a new cluster, once. Every replica must be running with an empty disk.")
public final class BootstrapCommand extends ClientCommand {
    @Override
    protected ExitStatus runWithClient(RuthvenClient client) {
        // The replicas may still be starting.
        Polling.waitUntil(
                getTimeout(), () -> client.getStatus().join().unreachable().isEmpty());
        printResult(new JsonObject()
                .put("cluster_id", client.bootstrap().join())
                .put("leader", client.awaitLeader().join()));
        return ExitStatus.SUCCESS;
    }
}
