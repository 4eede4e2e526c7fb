package io.ruthven.cli.cluster;

import io.ruthven.cli.framework.ClientCommand;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.client.RuthvenClient;
import picocli.CommandLine.Command;

/** {@code ruthven force-quorum}. */
@Command(
        name = "force-quorum",
        description = {
            "Declare the running, undamaged majority active, without waiting for the missing replicas.",
            "This loses acknowledged fills if one of their disks was restored from an older copy."
        })
public final class ForceQuorumCommand extends ClientCommand {
    @Override
    protected ExitStatus runWithClient(RuthvenClient client) {
        printResult(new JsonObject()
                .put("replicas", client.forceQuorum().join())
                .put("leader", client.awaitLeader().join()));
        return ExitStatus.SUCCESS;
    }
}
