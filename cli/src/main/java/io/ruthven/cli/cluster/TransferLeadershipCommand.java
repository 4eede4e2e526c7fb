package io.ruthven.cli.cluster;

import io.ruthven.cli.framework.ClientCommand;
import io.ruthven.cli.framework.ClientOptions;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.client.RuthvenClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code ruthven transfer-leadership}. */
@Command(name = "transfer-leadership", description = "Make a follower the leader.")
public final class TransferLeadershipCommand extends ClientCommand {
    @Option(names = "--to", paramLabel = "K", description = "The new leader (default: any follower).")
    private @Nullable Integer targetId;

    @Override
    protected ExitStatus runWithClient(RuthvenClient client) {
        int replicaId = ClientOptions.resolveReplicaId("--to", targetId, client.getConfig());
        printResult(new JsonObject()
                .put("leader", client.transferLeadership(replicaId).join()));
        return ExitStatus.SUCCESS;
    }
}
