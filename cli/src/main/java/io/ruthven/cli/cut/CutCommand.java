package io.ruthven.cli.cut;

import io.ruthven.cli.framework.JsonObject;
import io.ruthven.protocol.EpochMicros;
import io.ruthven.protocol.cut.Cut;
import picocli.CommandLine.Command;

/** {@code ruthven cut}. */
@Command(
        name = "cut",
        description = "Create, download, verify and export cuts.",
        subcommands = {
            OnlineCutCommands.Create.class,
            OnlineCutCommands.Get.class,
            OnlineCutCommands.ListCuts.class,
            OnlineCutCommands.Release.class,
            OnlineCutCommands.Retention.class,
            OfflineCutCommands.Verify.class,
            OfflineCutCommands.Export.class,
            DiffCommand.class
        })
public final class CutCommand {
    public static JsonObject describeCut(Cut cut) {
        String marksVersion = cut.getHeader().marksVersion();
        return new JsonObject()
                .put("position", cut.getPosition())
                .put("row_count", cut.getRowCount())
                .put("checksum", cut.getChecksum())
                .put("timestamp", EpochMicros.toInstant(cut.getHeader().timestampMicros()))
                .put("marks_version", marksVersion.isEmpty() ? null : marksVersion)
                .put("cluster_id", cut.getHeader().clusterId());
    }
}
