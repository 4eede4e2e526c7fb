package io.ruthven.cli.backup;

import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.Sha256;
import io.ruthven.protocol.command.FillId;
import io.ruthven.server.store.Backup;
import io.ruthven.server.store.BackupSummary;
import io.ruthven.server.store.BackupSummary.LastFill;
import io.ruthven.storage.file.UnsupportedFormatException;
import io.ruthven.storage.sealed.SealedFile;
import io.ruthven.storage.sealed.SealedFileInfo;
import io.ruthven.storage.sealed.SealedFileNames;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The last file of a backup, whose presence shows that the backup is complete and was verified. Every field derives
 * from the other files, so a restore checks them all.
 *
 * @param checksum the SHA-256 of the names, sizes and checksums of the files; format version 1 includes index files.
 *     The checkpoint has those of the slice files
 */
record BackupManifest(int formatVersion, String checksum, BackupSummary summary) {
    static final String FILE_NAME = "backup.json";
    static final int FORMAT_VERSION = 2;

    static BackupManifest describeBackup(Backup backup, int formatVersion) {
        return new BackupManifest(formatVersion, computeChecksum(backup, formatVersion), backup.readSummary());
    }

    /** Reads only the checkpoint and its file list. */
    static String computeChecksum(Backup backup, int formatVersion) {
        List<SealedFileInfo> files = new ArrayList<>(backup.listFiles());
        if (formatVersion == 1) {
            files.addAll(
                    0,
                    files.stream()
                            .map(SealedFileInfo::name)
                            .filter(name -> name.startsWith(SealedFileNames.HISTORY))
                            .map(name -> name.replace(SealedFileNames.HISTORY, SealedFileNames.INDEX))
                            .filter(backup.directory()::hasFile)
                            .map(name -> SealedFile.readInfo(backup.directory(), name))
                            .toList());
        }
        return Sha256.computeHex(
                new ByteWriter().writeList(files, SealedFileInfo::encode).toByteArray());
    }

    static BackupManifest readFrom(Path directory) throws IOException {
        Path file = directory.resolve(FILE_NAME);
        if (!Files.exists(file)) {
            throw new UsageException(directory + " is not a complete backup: it has no " + FILE_NAME);
        }
        try {
            JsonNode json = JsonMapper.shared().readTree(Files.readAllBytes(file));
            int version = json.required("format_version").asInt();
            if (version < 1 || version > FORMAT_VERSION) {
                throw new UnsupportedFormatException(file.toString(), version, FORMAT_VERSION);
            }
            return new BackupManifest(
                    version,
                    json.required("checksum").asString(),
                    new BackupSummary(
                            UUID.fromString(json.required("cluster_id").asString()),
                            json.required("position").asLong(),
                            json.path("slice_count").asInt(0),
                            json.required("sources")
                                    .valueStream()
                                    .map(BackupManifest::parseLastFill)
                                    .toList()));
        } catch (JacksonException | IllegalArgumentException | DateTimeParseException e) {
            throw new UsageException(file + " is malformed: " + e.getMessage());
        }
    }

    boolean isSharded() {
        return summary.sliceCount() > 0;
    }

    JsonObject toJson() {
        JsonObject json = new JsonObject()
                .put("format_version", formatVersion)
                .put("cluster_id", summary.clusterId())
                .put("position", summary.position());
        if (isSharded()) {
            json.put("slice_count", summary.sliceCount());
        }
        return json.put("checksum", checksum).put("sources", describeSources());
    }

    List<JsonObject> describeSources() {
        return summary.lastFills().stream()
                .map(fill -> new JsonObject()
                        .put("trade_date", fill.id().tradeDate())
                        .put("source", fill.id().source())
                        .put("fill_count", fill.fillCount())
                        .put("last_fill_id", fill.id().text())
                        .put("last_position", fill.position())
                        .put("last_time", fill.time()))
                .toList();
    }

    private static LastFill parseLastFill(JsonNode json) {
        FillId id = new FillId(
                LocalDate.parse(json.required("trade_date").asString()),
                json.required("source").asInt(),
                json.required("last_fill_id").asString());
        return new LastFill(
                id,
                json.required("last_position").asLong(),
                Instant.parse(json.required("last_time").asString()),
                json.required("fill_count").asLong());
    }
}
