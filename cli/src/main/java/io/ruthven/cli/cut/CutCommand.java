package io.ruthven.cli.cut;

import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.export.CutDescription;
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
        description = "Create, download, verify, export and publish cuts.",
        subcommands = {
            OnlineCutCommands.Create.class,
            OnlineCutCommands.Get.class,
            OnlineCutCommands.ListCuts.class,
            OnlineCutCommands.Release.class,
            OnlineCutCommands.Retention.class,
            OfflineCutCommands.Verify.class,
            OfflineCutCommands.Export.class,
            PublishCommand.class,
            DiffCommand.class
        })
public final class CutCommand {
    public static JsonObject describeCut(Cut cut) {
        return describeCut(cut, cut.getSlices());
    }

    static JsonObject describeCut(Cut cut, SliceRange slices) {
        return describeCut(CutDescription.of(cut), slices);
    }

    static JsonObject describeCut(CutDescription cut, SliceRange slices) {
        JsonObject description = new JsonObject()
                .put("position", cut.position())
                .put("row_count", cut.rowCount())
                .put("checksum", cut.checksum())
                .put("timestamp", cut.timestamp())
                .put("marks_version", cut.marksVersion())
                .put("cluster_id", cut.clusterId());
        return cut.cutFormat() == CreateCut.FORMAT_VERSION
                ? description
                : description
                        .put("cut_format", cut.cutFormat())
                        .put("slice_count", cut.sliceCount())
                        .put("slices", slices.toString());
    }

    /** Opens {@code slices} of a cut file, or else requires that it holds a whole cut. */
    static Cut openCut(Path file, @Nullable SliceRange slices) throws IOException {
        if (slices == null) {
            return CutFile.openCut(file);
        }
        Cut cut = CutFile.openSlices(file);
        try {
            return cut.selectSlices(slices);
        } catch (IllegalArgumentException e) {
            cut.close();
            throw new UsageException(file + ": " + e.getMessage());
        }
    }
}
