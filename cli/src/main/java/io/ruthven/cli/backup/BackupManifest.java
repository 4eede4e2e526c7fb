package io.ruthven.cli.backup;

import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.Sha256;
import io.ruthven.protocol.command.FillId;
import io.ruthven.server.store.Backup;
import io.ruthven.storage.file.UnsupportedFormatException;
import io.ruthven.storage.sealed.SealedFileInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.UUID;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The last file of a backup, whose presence shows that the backup is complete and was verified.
 *
 * @param checksum the SHA-256 of the names, sizes and checksums of the backup's files
 */
record BackupManifest(UUID clusterId, long position, String checksum, List<LastFill> lastFills) {
    static final String FILE_NAME = "backup.json";

    private static final int FORMAT_VERSION = 1;

    /** The last booking of one source on one open trade date. */
    record LastFill(FillId id, long position, Instant time, long fillCount) {
        JsonObject toJson() {
            return new JsonObject()
                    .put("trade_date", id.tradeDate())
                    .put("source", id.source())
                    .put("fill_count", fillCount)
                    .put("last_fill_id", id.text())
                    .put("last_position", position)
                    .put("last_time", time);
        }

        static LastFill parseJson(JsonNode json) {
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

    static String computeChecksum(Backup backup) {
        ByteWriter writer = new ByteWriter().writeList(backup.listFiles(), SealedFileInfo::encode);
        return Sha256.computeHex(writer.toByteArray());
    }

    static BackupManifest readFrom(Path directory) throws IOException {
        Path file = directory.resolve(FILE_NAME);
        if (!Files.exists(file)) {
            throw new UsageException(directory + " is not a complete backup: it has no " + FILE_NAME);
        }
        try {
            JsonNode json = JsonMapper.shared().readTree(Files.readAllBytes(file));
            int version = json.required("format_version").asInt();
            if (version != FORMAT_VERSION) {
                throw new UnsupportedFormatException(file.toString(), version, FORMAT_VERSION);
            }
            return new BackupManifest(
                    UUID.fromString(json.required("cluster_id").asString()),
                    json.required("position").asLong(),
                    json.required("checksum").asString(),
                    json.required("sources")
                            .valueStream()
                            .map(LastFill::parseJson)
                            .toList());
        } catch (JacksonException | IllegalArgumentException e) {
            throw new UsageException(file + " is malformed: " + e.getMessage());
        }
    }

    JsonObject toJson() {
        return new JsonObject()
                .put("format_version", FORMAT_VERSION)
                .put("cluster_id", clusterId)
                .put("position", position)
                .put("checksum", checksum)
                .put("sources", describeSources());
    }

    List<JsonObject> describeSources() {
        return lastFills.stream().map(LastFill::toJson).toList();
    }
}
