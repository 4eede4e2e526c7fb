package io.ruthven.cli.cut;

import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.protocol.EpochMicros;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutFile;
import io.ruthven.protocol.slice.SliceRange;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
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
        return describeCut(cut, cut.getSlices());
    }

    static JsonObject describeCut(Cut cut, SliceRange slices) {
        String marksVersion = cut.getHeader().marksVersion();
        JsonObject description = new JsonObject()
                .put("position", cut.getPosition())
                .put("row_count", cut.getRowCount())
                .put("checksum", cut.getChecksum())
                .put("timestamp", EpochMicros.toInstant(cut.getHeader().timestampMicros()))
                .put("marks_version", marksVersion.isEmpty() ? null : marksVersion)
                .put("cluster_id", cut.getHeader().clusterId());
        return cut.getFormatVersion() == CreateCut.FORMAT_VERSION
                ? description
                : description
                        .put("cut_format", cut.getFormatVersion())
                        .put("slice_count", cut.getSliceCount())
                        .put("slices", slices.toString());
    }

    /** Reads {@code slices} of a cut file, or else requires that it holds a whole cut. */
    static Cut readCut(Path file, @Nullable SliceRange slices) throws IOException {
        if (slices == null) {
            return CutFile.readCut(file);
        }
        Cut cut = CutFile.readSlices(file);
        try {
            return cut.selectSlices(slices);
        } catch (IllegalArgumentException e) {
            throw new UsageException(file + ": " + e.getMessage());
        }
    }
}
